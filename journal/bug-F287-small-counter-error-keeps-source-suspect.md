# F287: a small counter error and one stopped peer stop the group's time

**Found by** a model-run tester. **Open.** A fix gave wrong time, and was undone.

**How it showed.** A counter lost 30 ms, in a group with 20 ms between the nodes, or with other sources that claimed 20 ms. 15 s later another node was killed. The group still refused 300 s later.

**Cause.** The error moved the reference off the narrow source, but not off the wide rounds. Nothing blamed the counter, and the other readings were too wide to end the latch.
The node would see the same if its source had jumped by 30 ms.

**Failed attempt (2d53dc3).** The node kept its latch, and gave provisional readings, marked by a counter id of 0, while a round failed without them and `f+1` witnesses (F286) overlapped its source.
A bundle got votes only with at most `f` of them, and a round that needed them was meant to end no latch. All four variants then served and published 5 s after the kill.
But they turned a refusal into wrong time ([F305](bug-F305-provisional-readings-give-wrong-time.md)), and one liar could disable them ([F306](bug-F306-liar-disables-provisional-readings.md)).
The simulations of that attempt missed both:

| Simulated common drifts, with wrong time after the drift has stopped | Before | After |
| --- | --- | --- |
| 120 runs, half with `f` nodes down. A witness needs only an unchanged counter id (rejected) | 17 | 18 |
| Those and 80 more with `f` nodes down. Its anchors must follow its counter, and the offset must exceed the source's claimed width (the attempt) | 24 | The same 24 |

**Tests.** `TestGroupToleratesAStopAndCounterErrorWithinRoundWidth`, `TestGroupToleratesAStopAndCounterErrorNearSourceWidth` and `TestGroupToleratesASilentMemberAndSmallCounterError` are marked as expected to fail.
So are the cases of 400 ppm in `TestGroupResumesAfterRateFaultOfNeededMember`, which recover when the drift allowance has covered the error.

**Open.** The refusal remains, until a restart of that node or the return of another, if the error is too small for F286's rule.
By reasoning, it also remains if fewer than `f+1` witnesses are left, as after a restart of one or a roster change.

**Since [holdover](holdover.md).** Closed.
