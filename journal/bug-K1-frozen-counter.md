# K1: a node whose counter stopped unnoticed serves stale time

**Found by** the project's own fault tests. **Open**, and narrowed.

**Why no fix is complete.** A request that arrives right after the freeze finds the memory, the counter and the kernel's clocks of a node that was never frozen. The node must answer
both alike, so only new input can tell them apart. `?fresh=true` waits for that. A counter outside its bound is the same case, until its error exceeds a round's width.

**Closed.**

| The node could have known | Now | Test |
| --- | --- | --- |
| Its source had jumped, but it waited up to 0.6 s to open a round, and a round from before the freeze could cancel that | Up to 100 members it opens one at once, and repeats that until a round has begun after the jump | `TestStaleTimeEndsOneRoundAfterPoll`: at most 10 ms after the poll |
| It had refused without a quorum, and served the old round again when its peers reconnected | It discards its rounds | `TestReconnectionDoesNotResumeStaleTime` |

**Rejected.** Refusing, or serving the hull of both times, from a jump of the source until that round. A lying source looks the same, and must not end its node's service.
A step of the wall clock as a signal: it must cause no outage, and a frozen guest usually has none.

**Test.** `TestFrozenNodeServesNoStaleTime` is expected to fail.

**Cost.** One round for each source that becomes suspect, within the opener's budget.
