# F213: correct sources stay suspect after a drift

**Found by** the model-run tester of F193, whose fix exposed it. **Narrowed.** All four sources drifted and then stepped to the true time. The group still refused 330 s later.

**Cause.** The undetected drift moves the reference. Every rule for a repair compared the source with that last reference, which the true time misses.

**Fix.** A node keeps checkpoints of its reference, fewer with age, also across a fault of its counter. A latched source counts while its samples lie on a line that trusted time followed and then left.
With a steady counter and correct checkpoints, trusted time never leaves a line, so the rule accepts no constant offset. The checkpoints are dropped once the group confirms such a repair.
They also narrow F193: the wide tolerance after a step that ends a slew applies only if the counter's mean rate allows the new time.

| Four processes, 3 s of correct time first unless stated | Before | After |
| --- | --- | --- |
| Bounds of 5 ms, 1,000 ppm for 40 s | 114 s | 65 s |
| The same after 10 s | Refused at 330 s | 68 s |
| Bounds of 5 ms, 500 ppm for 80 s | Refused at 330 s | 74 s |
| Bounds of 0.1 ms, 150 ppm for 20 s, then 100 ms ahead | Refused at 330 s | 18 s |
| The same with -150 ppm | Refused at 330 s | 6 s |
| 150 ppm for 20 s after 20 s, and no jump | Refused at 330 s | 13 s |

**Options.**

- Accepting any step that undoes at least the jump believes an overshoot, and misses a drift against the jump's direction.
- Accepting a line through any one checkpoint believes sources that jump and then drift away.
- Two checkpoints that prove a change of rate were the first attempt. With counters whose rates vary by 1 to 20 ppm, it believed 26 of 120 unrepaired jumps, against 13 before ([F237](bug-F237-rate-change-imitates-repair.md)).
  With `minSteadyRatio` it was 22 of 180 against 20, and with `maxShortHistory` the same 20.
- One rule for steps, slews and drifts was not found. The line needs seconds to minutes of samples, and a step must count within 2 s.

**Tests.** `TestSourcesThatDriftAndStepToTrueTimeCount`, `TestStepThatEndsSlewOffTrueTimeIsRefusedAfterLongService` and `TestRandomCompleteRepairsEndTheRefusal` failed before.
`TestRandomIncompleteRepairsAreRefused` and the other tests of `drift_test.go` guard against wrong time.

**Cost.** A few hundred checkpoints. If enough counters change their rate and change it back, and the sources then jump by just the difference, the nodes see this very case and believe the jump ([F237](bug-F237-rate-change-imitates-repair.md)).

**The remainder.** `TestSourcesThatDriftSinceStartCountAfterRepair` requires service after a reset. Without steady time before it, a drift and its repair look like a jump and a drift after it,
which `TestSourcesThatJumpAndThenDriftStaySuspect` requires to be refused. As in F49, the correct interval comes first.

**An attempt to refute this.** The [two runs](holdover.md) give equal inputs, since nodes observe only counters and sources. The hull would be correct in both, so the limit is not one of knowledge alone:
it follows from the promise to refuse while more than `f` sources have jumped. Both runs exceed the fault bound. It is now an assumption, and a reset ends the refusal within 2 s.
