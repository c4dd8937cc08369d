# F153: after an ordinary month's end, sources whose error passes through 1 s are believed

**Found by** a model-run tester of the fix of [F113](bug-F113-month-end-accepts-jump.md), which left it. 84cf6bb does not have it. All sources gained 2% from 23:59:22, or were slewed back
from an error of 1.5 s. The group refused until the error was 1 s, then served and stamped that time, and took the repaired sources for suspect.

**Cause.** The refusal left no round to rule out a leap second. Each sample of a moving source set the latch again, against the nearest of the three references, so the last poll before 1 s looked like a repair.

**Fix.** A source that answered in the month's last 55 s, with no announcement by it or by a round, is compared only with the reference without a leap second (`deniesLeap`), as in the middle of a month.
That ends with a round, a step of a whole second, or a step of at least half a second onto a shifted reference.

**Options.** Keeping the latch's reference in `setLatch` is not enough, because `isRepairedByStep` and `updateFit` choose the nearest one too. Never ending the denial would refuse sources that missed a real leap second and were repaired.

**Tests.** `TestSlewThroughWholeSecondAfterMonthEndIsRefused`. `TestRepairAfterUnannouncedLeapSecondCounts` guards the two steps that end the denial.

**Cost.** More than `f` sources that fail to announce a real leap second, and reach the right time by a slew or a step below half a second, can stay suspect until a restart.

**The remainder.** If the sources were silent in those 55 s, or a leap second was announced, the nearest reference still applies. Since [F159](bug-F159-slew-into-drift-allowance.md), a slew that enters it is no repair:
`TestSlewThroughWholeSecondAfterSilentMonthEndIsRefused`. Sources that come to rest at exactly 1 s then give the samples of a smeared leap second, and are believed (K2).
