# F337: a leap second makes a refused common drift believed again

**Found by** a model-run tester.

**How it showed.** Four sources with bounds of 6 ms drifted by 500 ppm, and the group refused. After an announced leap second, three nodes served time 31 ms off for 3 s, and a stamp missed by 25 ms.

**Cause.** `finishLeap` widened the reference by 1 s, but not the edge of `concededDrift`. A leap second against the drift's direction looked like the drift's end.
The node stopped its report, fewer than `n-f` members seemed contradicted, and the others dropped their references.

**Fix.** `finishLeap` moves the edge by 1 s against the drift. If the source makes no such step, its next sample becomes the edge.
A shift by the announced step would let a false announcement end the report. By reading, `finishLeap` misses no other stored estimate.

**Test.** `TestRefusedCommonDriftStaysRefusedAfterLeapSecond` in `internal/clock`. Its two cases with a leap second against the drift get wrong time without the fix.

**Cost.** By reasoning, a step back of up to 1 s across a month's end without a round no longer ends the report at once. The report then ends when samples prove the rate.
A source that applies the leap second late still steps back, which is [F308](bug-F308-refused-drift-resumes-after-stop.md).
