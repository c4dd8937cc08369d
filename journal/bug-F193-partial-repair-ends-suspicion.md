# F193: a partial repair ends the suspicion of jumped sources

**Found by** the model-run tester of [F159](bug-F159-slew-into-drift-allowance.md). **Narrowed, and partly open.** All four sources jumped, and came back after 90 s, by a slew or only part of the way.
Real nodes served intervals that missed the true time by 3.6 to 8.2 ms.

**Cause.** A step back by half of the offset counted as a repair. So did a line through the samples that was just precise enough to miss the jumped source, and so could be wrong by most of the jump.

**Fix.** The jump and at most three steps must add up to zero, within the source's error. Otherwise every line that the samples allow must pass the reference within the source's width plus a tolerance.
That is at most 5 ms, half of the jump, and what the steps leave.

**Options.** The first attempt kept the old rule for the line, and added cases for partial steps, hidden slews and stale samples. The table is of 400 simulated random repairs, with error bounds of 0.1 to 25 ms.

| | Before | First attempt | Fix |
| --- | --- | --- | --- |
| Complete repairs with a wrong interval, of 230 | 43 | 0 | 0 |
| Complete repairs still refused after 15 minutes | 24 | 4 | 0 |
| Partial repairs with a wrong interval, of 170 | 46 | 30 | 9 |
| Largest miss | 42 ms | 15 ms | 7 ms, with bounds of 5 ms |

**Tests.** `TestSlewedSourcesOfAnyWidthGiveNoWrongTimeAndResume`, `TestSourcesThatStepPartOfTheWayBackStaySuspect` and `TestSourcesThatAreSlewedPartOfTheWayBackStaySuspect`.

**Cost.** After a slew or a repair during an outage, the refusal continues for a time that grows with the fault's length. In those runs, whose repairs began within 95 s,
the mean was 18 s and the longest 372 s. Before, the mean of the runs that resumed was 11 s. A complete step back counts at once only if the steps add up to zero within the sample's half width and 0.5 ms for each.
Jitter, an outage or an earlier drift can exceed that, and the line then decides: a tester saw 6 s.

**Open.** `TestSlewThatEndsWithinFitToleranceIsRefused` is expected to fail for both remainders.

- A repair that stops within about 3 ms, plus the width of trusted time, is believed. Any tolerance leaves such a case. With 3 or 4 ms, `TestSlewedSourcesCountOnlyOnceTheyAreCorrect` resumes too late.
- After a large step that ends a slew, the tolerance is an eighth of the step, within the drift allowance. With the strict tolerance, `TestSlewThroughWholeSecondAfterMonthEndIsRefused` fails:
  it requires service 2 s after such a step, and 2 s of samples cannot tell the remainder from the counter's drift. Removing `finalStepResolution` would trade that promptness for the refusal.
  Since [F213](bug-F213-repaired-drift-stays-suspect.md), that tolerance applies only while the counter's mean rate so far allows the new time.

**Two further prototypes, undone.**

| Prototype | Marked cases that pass | Why not |
| --- | --- | --- |
| A tolerance of 2 ms, and no `finalStepResolution` | Both | The two tests named above fail. |
| `finalStepResolution` only after a month's end without a round | The final step | It adds a lasting refusal after a complete repair. |

The second one passes `TestSlewThroughWholeSecondAfterMonthEndIsRefused`. In simulations of a jump by 1 s, half of which a slew undid and half a step, with bounds of up to 25 ms:

| | Today | Prototype |
| --- | --- | --- |
| Wrong time if 10 ms remain, of 16 runs | 8 | 4 |
| Mean wait after a complete repair, on steady counters | 24 s | 68 s |
| Refusal 20 minutes after a complete repair, with rates that vary by 20 ppm, of 12 runs | 2 | 3 |

The added run resumes after 6 s today. A stricter tolerance needs a longer line, which an unsteady counter no longer follows.

**Since [holdover](holdover.md).** Closed: readings cover the remainder. One below about 1 ms is a lie within the uncertainty (K2).
