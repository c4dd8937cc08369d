# K3: faults that move faster than the repair bound give wrong time

**Found by** the project's own analysis ([time-repair.md](time-repair.md)). Narrowed, and now an assumption.

**Why no fix is complete.** Nodes sample their sources at different instants. If each source lies only at the instant of its own poll, at most one is faulty at a time, and every
sample is a lie. That is K2. So some bound is needed, and the guaranteed one is unchanged.

**Closed.** Narrowing kept each anchor for `max_round_age`. It now drops one that the round disproves, and the older ones of a member whose new anchor is more than 1 ms wider
on either side: that source has retracted its claim.

Simulated runs with a wrong answer, of 20, at four members. One source at a time tells a precise lie of 5.5 ms, with a pause between them.

| Pause | 0.25 s | 0.5 s | 0.75 s | 1 s | 1.5 s | 2 s | Highest p99 width at 61 members |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Keep all evidence until it expires | 20 | 20 | 20 | 20 | 20 | 2 | 1.13 ms |
| **Drop retracted anchors** | 20 | 20 | 12 | 1 | 0 | 0 | 1.13 ms |
| Use only the newest sample, anchor and round | 20 | 9 | 0 | 0 | 0 | 0 | 1.42 ms |

The last row widens every answer by about a quarter, lets a delaying opener set a large group's width, and still leaves the bug. It does not lower the guaranteed bound either, because
an opener can omit the repaired member's reading.

**Tests.** `TestDisprovedAnchorDoesNotSupportNextLie` and `TestRetractedAnchorDoesNotSupportNextLie`. `TestErrorFromFaultsThatMoveWithinRepairDelayIsBounded` tests the bound.

**Cost.** None measured. With 13 processes at 100 bulletins a second, alternately on a shared 32-core machine, the p99 width was 1.11, 1.06 and 1.11 ms before the
changes to `internal/clock`, and 1.04, 1.06 and 1.06 ms after.

**An attempt to refute this.** A node does see a source change between a precise claim and a wide one. But if the precise claims are the true time, that run has no fault at all,
so it must be served. Never trusting precise claims would be correct in both runs, but loses to sources that lie only at their polls. The argument holds.

## A repaired source retracts its lie at once

The last row of the table gains by not keeping old evidence, and pays in every answer. The same can be done only when it matters. A sample *retracts* the previous one if its claimed error has doubled,
or its center has moved by more than both claimed errors, each by over 1 ms. The node then drops the previous sample, and opens a round, which replaces its anchor at the peers.

Simulated runs with a wrong answer, of 20, with sources of ±10 ms. `f` sources at a time lie for 1 to 2 s, four times, with a pause between them. Each cell has the count before and after.

| Pause | 0.1 s | 0.25 s | 0.3 s | 0.5 s | 0.75 s | 1 s |
| --- | --- | --- | --- | --- | --- | --- |
| 4 members, 5.5 ms ± 10 µs | 20, 1 | 20, 0 | 20, 0 | 18, 0 | 4, 0 | 0, 0 |
| 4 members, 15 ± 10 ms | 20, 10 | 20, 0 | 20, 0 | 18, 0 | 4, 0 | 0, 0 |
| 13 members, 5.5 ms ± 10 µs | 20, 14 | 20, 0 | 20, 0 | 17, 0 | 7, 0 | 0, 0 |
| 13 members, 15 ± 10 ms | 20, 19 | 20, 0 | 20, 0 | 17, 0 | 7, 0 | 0, 0 |

**Cost.** One round for each retraction, within the member's budget. At 61 members without faults the simulated widths and messages are unchanged.

**Wrong guesses.** Retracting in holdover opened a round at each poll of a smearing source, and caused refusals afterwards. Counting a sample that narrows as a retraction opened rounds in the middle of a common fault:
53 of 120 groups then resumed late or not at all, against 2.

**What remains.** The guaranteed bound is unchanged, since that round can be slow, and a repair can be smaller than a retraction. For a pause below one poll period, these two runs are equal at every node:

- **Run A.** True time is `t + 5.5 ms`. Source 0 states that precisely at its poll, source 1 at its poll 100 ms later, and the others are correct and wide. No source is ever faulty, so the precise time must be served.
- **Run B.** True time is `t`. Source 0 lies until just after its poll, and source 1 from just before its own.

Node 0 learns of the repair only at its next poll. Polling more often shortens the pause, but leaves one.

**Test.** `TestRepairedSourceRetractsItsLieAtTheNextPoll`.

**Review of this pair,** by a separate model-run check. The two runs are equal, also with queries on demand: in run A, source 0 may be wide and correct right after its poll.
But "the precise time must be served" does not follow, since a wider interval is correct in both. So the pair shows a choice of width. The impossibility rests on the first argument,
sources that lie only when they are sampled, and that holds. Under load a node now has samples between its polls that would show a repair sooner, and the clock does not use them.
