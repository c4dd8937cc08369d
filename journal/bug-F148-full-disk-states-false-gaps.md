# F148: a full disk makes the synchronization log state damaged hours

**Found by** a model-run tester, as a regression of F124's fix. After 13 s of a full disk, the export of a later, complete range stated two damaged periods of an hour.

**Cause.** Each failed append left an empty segment, which is a gap.

**Fix.** A failed write is reverted before a reader can see it: a new segment is removed, and another is truncated to its previous size.

**Test.** `TestFailedAppendLeavesNoSegment` in `timekeeper`.

**Cost.** None. A round that was never archived is no stated gap, like those of a stopped node.
