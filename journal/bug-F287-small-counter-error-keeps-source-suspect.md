# F287: a small counter error and one stopped peer stop the group's time

**Found by** a model-run tester. **Narrowed, and partly open.**

**How it showed.** A counter lost 30 ms, in a group with 20 ms between the nodes, or with other sources that claimed 20 ms. 15 s later another node was killed. The group still refused 300 s later.
With the fix, all four variants served and published at the first check, 5 s after the kill.

**Cause.** The error moved the reference off the narrow source, but not off the wide rounds. Nothing blamed the counter, and the other readings were too wide to end the latch.
The node would see the same if its source had jumped by 30 ms.

**Fix.** The node does not decide. It keeps its latch, and gives provisional readings while a round fails without them and `f+1` witnesses (F286) agree. A round tolerates `f` wrong readings however many are missing,
so a bundle gets votes only with at most `f` provisional ones. A round that needs them ends no latch, so wrong sources cannot be admitted one after another.
`TestProvisionalReadingsOfJumpedSourcesGiveNoWrongTime` gets wrong time without either rule. The mark is a counter id of 0, so the format is unchanged.

| Simulated common drifts, with wrong time after the drift has stopped | Before | After |
| --- | --- | --- |
| 120 runs, half with `f` nodes down. A witness needs only an unchanged counter id (rejected) | 17 | 18 |
| Those and 80 more with `f` nodes down. Its anchors must follow its counter, and the offset must exceed the source's claimed width (the fix) | 24 | The same 24 |

**Tests.** `TestGroupToleratesAStopAndCounterErrorWithinRoundWidth` failed before.

**Cost.** In one of those runs, wrong time during the drift lasted 39 s instead of 37.5 s. The verdict stays `suspect` until a round succeeds without that reading.
A node of an earlier release takes a provisional reading for an ordinary one. That is correct with at most `f` faulty members.

**Open.** The refusal remains, until a restart of that node or the return of another, in these cases. The first two give the readings of more than `f` wrong sources.

- The source left the reference by less than its claimed width. `TestGroupToleratesAStopAndCounterErrorNearSourceWidth` is marked as expected to fail.
- More than `f` members are suspect with the same time, which a liar can claim, and the error is too small for F286's rule.
- Fewer than `f+1` witnesses remain, as after a restart of one or a roster change. These last two cases are by reasoning.
