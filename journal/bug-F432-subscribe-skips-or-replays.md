# F432 to F435: a consumer skips, replays or reorders bulletins, or ignores a flag

Found by a model-run check, on real processes. Python and Java have none of these options: they start at a position, and send a repeated filter to the node, which refuses it.

| Label | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| F432 | `--from now` waited for good at a first node that had not caught up, or took "now" from one that was cut off. | It asked one node without a bound, and only whether that had caught up. | It asks the nodes in turn, and prefers a live one. | `TestFromNowStartsAtTheFirstLiveNode` |
| F433 | With `--roster`, `--from-time -90s` counted from the host's clock, and skipped halts. | No node is trusted there, so none was asked. | It counts from the time in a fresh attestation, less the wait for that. | `TestVerifiedSubscriptionCountsFromTheAttestedTime` |
| F434 | A second `--sender`, `--id` or `--jsonl` replaced the first, and `--topic ""` selected everything. | The rule was a list of three flags. | Every flag with one value refuses another, except the settings of `node`. | `client_usage.txtar` |
| F435 | After a kill, the command of `--exec` read half a line, or lost its lock by opening descriptor 3. | Its input was a pipe from `subscribe`, and its own shell held the lock. | The input is a file in memory, and the command runs in a subshell, which keeps its `$PPID`. | `TestExecCommandHasItsWholeInputAndKeepsItsLock` |

**Costs.**

- If no listed node is live, `--from now` starts at one that has caught up, and can print older bulletins. Waiting would skip those of the wait.
- A relative time with `--roster` waits for a quorum. A faulty node can make it up to one maximal lag earlier, which repeats bulletins and skips none.
- `--exec` forks once more for each run.
