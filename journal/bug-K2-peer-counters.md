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

**What remains.** The bound widens by the drift allowance and one round trip in each period. A lie of 0.4 s that was held was believed after 7 to 12 minutes in place of 22 to 82 s, with round trips of about 0.3 ms.
So errors still add up, at 0.6 to 1 ms a second, where a common drift already achieves 0.4. With round trips of 40 ms, 30 s suffice. The comparison also starts anew if more than `f` peers give no measurement for a repair delay.

No rule removes the round trip's part. With `d` as the delay in each direction:

- **Run A.** Under wide sources, the machines freeze in turn for `d`, each a repair delay after the last, and do so again until the sum is the step. The precise claims are then true, and time must be served.
- **Run B.** No machine freezes, and the claims lie. While a set of machines is ahead in A, their messages to the others take 0 in one run and `d` in the other, and conversely the replies, so all counter values are equal.

That pair needs `n/f` repair delays for each `d`, about 10 s. The rule allows `2d` in 2 s, so it is about ten times too lenient. A tighter rule would have to date each peer's steps.

A longer period gains at most a factor of two, since a third set of `f` faults fits into two repair delays, and no compared peer is then known to be correct.
By calculation the marked test's lie of 0.4 s would still pass: 300 ms from the periods, and 120 ms from the last two and the current one. Not built.

**Also seen.** With round trips of 40 ms, freezes in turn under sources of ±220 ms that then narrow together caused a refusal of over 20 s in 3 of 600 seeds. The same number failed without the fix. It is [since fixed](bug-F695-freezes-in-turn-under-wide-sources.md).

**Tests.** `TestSlowRepeatedLiesDoNotAddUp` and `TestCoveredLieIsRefusedUntilItsRepair` fail without the rule, and `TestFreezesInTurnUnderWideSourcesCauseNoLastingRefusal` without the widening.
`TestCoveredLieIsRefusedOnSlowLinks` is expected to fail.
