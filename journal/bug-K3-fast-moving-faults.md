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

**Cost.** None measured. With 13 processes at 100 bulletins a second, alternately on a shared 32-core machine, the p99 width was 1.11, 1.06 and 1.11 ms before this round's
changes to `internal/clock`, and 1.04, 1.06 and 1.06 ms after.

**An attempt to refute this.** A node does see a source change between a precise claim and a wide one. But if the precise claims are the true time, that run has no fault at all,
so it must be served. Never trusting precise claims would be correct in both runs, but loses to sources that lie only at their polls. The argument holds.
