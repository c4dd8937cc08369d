# K290: correct sources and a liar look like a common drift

**Found by** more seeds of `TestSourcesThatMoveTogetherKeepTimeLiveWithinFaultBound`: 1 of 300, against none of 300 before [the changes to the rounds](time-at-all-sizes.md). Those altered the seeds' timing, and not the rule below.

**How it showed.** Of four members, one had a source fault and then another a counter fault. 2.5 s after the second repair, a third claimed a drift. The group refused for 5.6 s, and resumed by itself. No answer was wrong.

**Cause.** A member states a drift while it is on probation and its samples' centers have kept one rate since the contradiction. Correct sources that move within their claimed error do that too.
So both repaired members stated one, and the liar made it `n-f`, which is [a common fault](holdover.md).

**It could last.** Later changes of the timing hid that seed, and 1,200 others. In a directed test, two sources in turn are 20 ms beyond their claim for 1 s, and all four then move by 38 ms within ±20 ms.
Both members stayed suspect for the whole 10 minutes of the run.

**Fix.** A member takes `n-f` statements of a drift for a common fault only if it has proof of a present fault itself: a step, or centers that have moved by more than their claimed width.
Within the fault bound it then counts among the `f`. In a real common drift the precise members have that proof first. They become suspect and flag a step, and `f+1` of those flags take the others along.

The sweep had 240 common drifts of 500 to 3,000 ppm for 150 s, straight or curved, with 4 or 7 members, and equal or mixed sources of ±0.1 to ±20 ms.

| | Runs with a wrong answer (K2) | Runs whose greatest error grew by over 1 ms |
| --- | --- | --- |
| Before | 145 | |
| A member states no drift without that proof, or an offset of 1.5 widths | 148 | 9, by up to 20 ms |
| **It states the drift, but does not act on it** | 145 | 0 |

**Test.** `TestRepairedMembersWithMovingSourcesAndALiarKeepTime` is now the directed test, and allows no refusal.
