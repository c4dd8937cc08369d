# F565 to F569: the runbook's restore, and the start and the command of a subscription

Found by a model-run check of the fixes of F411, F412 and F432 to F435, on real processes.

| Label | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| F565 | With the file system's `.snapshot` in `data_dir`, the commands stopped halfway, and the node refused a restore by hand. Emptying failed without a backup, and left a directory of root that failed `node --check`. | `find`, `chown` and the check for a nested backup included the snapshots. Emptying began with the test of the backup, and ended before `chown`. | All three skip them. Emptying starts after the test, and `previous.XXXX` belongs to `quorate` at once. |
| F566 | A backup that was downloaded without its file times replaced the day's audit file, whose later lines were then nowhere. | `cp -u` compares times. | `cp -n` replaces no file. |
| F567 | Behind a paused first `--url`, `--from now` and a relative `--from-time` skipped the bulletins of 15 s without a notice, and `--from now --roster` those of one maximal lag. | "Now" was the time of the fallback's answer, after the first node's timeout. | `FromNow` asks all nodes at once, and prefers the first one for 1 s. A relative time counts from before the first request. |
| F568 | After `--exec` had exited with 255, as `ssh` does, the next run waited for a daemon that the command had started. | Every code above 128 counted as a signal, so the lock file stayed. | Only 129 to 192 do. |
| F569 | The help said "(default 0s)" for the roster's limits, and "(default [])" for `--topic`. | pflag recognizes zero values only of its own types, which the check of repeated flags wraps. | Those defaults are cleared. |

**Options.** For F567, a short timeout for each node would fail on a busy host, and still skip the bulletins of that time.

**Costs.** `FromNow` sends one status or attestation request to each fallback. A command that itself exits with 129 to 192 still counts as killed, since a shell reports both alike.
The `cp` of coreutils 9.2 to 9.4 may exit with 1 when `-n` skips a file, which stops the commands before `ORIGIN` is written.

**Tests.** `TestRestoreCommandsKeepTheLastCopiesAndStopAtAnError`, `TestFromNowSkipsNothingWhileTheFirstNodeIsSilent`, `TestRelativeStartOfAFeedExcludesTheWaitForANode`,
`TestExecCommandThatExitsWith255ReleasesItsLock`, `client_usage.txtar`.
