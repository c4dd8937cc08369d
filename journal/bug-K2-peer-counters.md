# K2: slowly repeated lies added up

**Found by** the project's own analysis. A model-run review [refuted](bug-K2-undetectable-lies.md#fast-repetitions) the argument that no node can detect them.

**How it showed.** In simulation, sources that were wide for 3 s or more covered a lie of 0.4 s, which one source and one Byzantine member then claimed precisely. Eight steps gave an error of 3.2 s.

**Cause.** When the group's time left a node's envelope and its own source allowed that, the node blamed its counter. It had evidence against that: its counter had not moved against its peers'.

**Fix.** `clock/peer_counters.go` keeps a second envelope. In each `max_round_age` it widens by the `(n-f-1)`-th smallest change of the offset to a peer's counter, so within the fault bound it contains the true time after any fault of the counter.
A node disputes a time that misses both envelopes. Pongs measure the offsets, and above 100 members the rounds' anchors do too. No message and no field of `holdover` is new.

After a real fault of the counter the rule holds wrongly until the next pongs, while the node counts as faulty anyway. `f+1` witnesses that are not in holdover end the dispute, so a node that has believed a lie rejoins the others.

| Option | Result |
| --- | --- |
| The comparison only dates the fault, so that more than `f` nodes flag it as recent | The first step was served, and in 4 of 50 combinations of the wide and the precise time a second one. |
| A dispute, with a history of the changes since the estimate that the time violates | The history ran out, and the error reached 3.2 s after 18 minutes. A counter at its drift bound keeps an estimate from the start, so three of five honest nodes believed the first lie. |
| The same without the witnesses | Nodes that had believed the lie refused after its repair. |
| Pongs alone | 103 members believed a lie of 3.2 s, since they ping few peers while their rounds are narrow. |
| **A second envelope** | No error above one step in the same 50 combinations, with sources wide for up to 100 s. |

**Cost.** One sort of `n` durations in each `max_round_age`, and 48 bytes for each member. A freeze of `n-f` machines under sources that then widen equals this lie.
The group used to resume after it, and now refuses until the bound has widened, or a reset.

**What remained,** until [the next fix](#only-a-proven-change-adds-up). The bound widens by the drift allowance and one round trip in each period. A lie of 0.4 s that was held was believed after 7 to 12 minutes in place of 22 to 82 s, with round trips of about 0.3 ms.
So errors still add up, at 0.6 to 1 ms a second, where a common drift already achieves 0.4. With round trips of 40 ms, 30 s suffice. The comparison also starts anew if more than `f` peers give no measurement for a repair delay.

No rule removes the round trip's part. With `d` as the delay in each direction:

- **Run A.** Under wide sources, the machines freeze in turn for `d`, each a repair delay after the last, and do so again until the sum is the step. The precise claims are then true, and time must be served.
- **Run B.** No machine freezes, and the claims lie. While a set of machines is ahead in A, their messages to the others take 0 in one run and `d` in the other, and conversely the replies, so all counter values are equal.

That pair needs `n/f` repair delays for each `d`, about 10 s. The rule allows `2d` in 2 s, so it is about ten times too lenient. A tighter rule would have to date each peer's steps.

A longer period gains at most a factor of two, since a third set of `f` faults fits into two repair delays, and no compared peer is then known to be correct.
By calculation the marked test's lie of 0.4 s would still pass: 300 ms from the periods, and 120 ms from the last two and the current one. Not built.

**Also seen.** With round trips of 40 ms, freezes in turn under sources of ±220 ms that then narrow together caused a refusal of over 20 s in 3 of 600 seeds. The same number failed without the fix. It is [since fixed](bug-F695-freezes-in-turn-under-wide-sources.md).

**Tests.** `TestSlowRepeatedLiesDoNotAddUp` and `TestCoveredLieIsRefusedUntilItsRepair` fail without the rule, and `TestFreezesInTurnUnderWideSourcesCauseNoLastingRefusal` without the widening.

## Only a proven change adds up

The pair of runs above shows that no node can serve in run A and refuse in run B. It does not show that a node must serve: a refusal is allowed where it cannot be sure, and a wrong answer is not. So it now refuses in both.

**Fix.** For each peer the node keeps one offset, and moves it only as far as a measurement forces it. The second envelope widens by the sum of those moves. With correct counters that is their real difference in rate, whatever the delays.
A period with a proven step counts in full as before. So do the current period and the two before an adopted estimate, but those three round trips do not add up. The envelope only causes disputes, so a narrower one can add refusals and no answer.

The shortest of 10, 30, 100, 200, 400 and 800 s of wide sources after which four simulated members believed a lie of 0.4 s:

| Round trip | 10 ms | 40 ms | 80 ms |
| --- | --- | --- | --- |
| Before | 100 s | 10 s | 10 s |
| Now | None | 800 s | 400 s |

By then the drift allowance and three round trips cover the lie, which is the case of [a common drift](bug-K2-undetectable-lies.md).

**Cost.** 16 bytes for each member. Freezes in turn that are each below the round trip, and together above three, can now cause a dispute. Eight turns of 0.2 to 60 ms under precise sources caused no refusal after their end, in 48 runs.
Under wide sources, 7 of 48 runs had one, the same seven as without this fix: see [F855](bug-F855-short-freezes-in-turn-on-slow-links.md).

**Still open.** The comparison starts anew when more than `f` peers give no measurement for a repair delay, or their round trips exceed `max_reading_width`. Each such gap admits one more lie of up to a reading's width. For a gap of `n/f` repair delays, these runs are equal at every node:

- **Run A.** The sources widen by `d`, and a partition separates all members. Meanwhile they freeze in turn for `d`, `f` at a time and a repair delay apart. After the partition, `f+1` sources give the true time precisely.
- **Run B.** The same, but no machine freezes, the partition is shorter by `d`, and those sources are ahead by `d`.

A node could refuse in both here too, if it kept the envelope across a gap after which the offsets are unchanged. That was not built. Each refusal in run A would last until the drift allowance covers `d`, and a restart of a peer, which has a new counter, would leave the same gap.

**Tests.** `TestCoveredLieIsRefusedOnSlowLinks` failed before in all four cases. `TestCoveredLieIsRefusedAfterAPartition` is expected to fail.

## Review on real processes

Four members had round trips of 40 ms. Their sources were wide for 30 s, and some then told a precise lie of 0.4 s for 10 s. Each cell is one run:

| Wrong answers | Before | Now |
| --- | --- | --- |
| Two sources lie | 15 | 0 |
| All lie | 0 | 0 |
| All lie, after pauses, changing delays and a rate error of 150 ppm | 207 | 0 |
| Two lie, after a partition of 5 s | 21 | 20 |
| All lie, after that partition | 0 | 0 |

Sources that became precise and correct caused no refusal, also after those pauses and delays. After the believed lie, the group still refused 9 s after the sources' repair.

The last pair of runs is equal at every node, but does not show that the remainder is necessary. It needs a gap of `n/f` repair delays, 10 s at four members, whereas the comparison starts anew after one.
The partition above and the marked test last only two. And a refusal in both runs is allowed, as in the fixed case. So the remainder is a fix that has not been built.
