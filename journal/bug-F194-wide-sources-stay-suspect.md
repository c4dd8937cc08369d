# F194: wide sources stay suspect after their repair

**Found by** the model-run tester of [F159](bug-F159-slew-into-drift-allowance.md). Sources with a bound of 25 ms jumped by 100 ms and were slewed back. Real nodes still refused 150 s later.
So did they after sources jumped by 9 ms, widened their bound to 5 ms and stepped back.

**Cause.** The line through the samples had to miss the latched interval. A wide correct interval can overlap that for ever, all the more as a slew sets the latch again nearer to the true time.

**Fix.** The line is compared only with the reference, within a tolerance that every correct source reaches on a steady counter. [F193](bug-F193-partial-repair-ends-suspicion.md) has the rule, the options and the cost.
A source also counts while its bound covers the middle of the reference at every permitted rate.

**Tests.** `TestSlewedSourcesOfAnyWidthGiveNoWrongTimeAndResume` and `TestSourcesThatWidenWithTheirJumpCountAfterRepair`.
