# F561: the loss of a former member whose return a restore undid was hidden

**Found** by reading, and shown by a model-run tester. A firm was removed, returned after the backups, and published. After the restore, a search of it was complete, its lost record got 404, and its stream was live without `lost`.
A position after one of those bulletins got 410 `position_invalid`, also in a stream of all senders.

**Cause.** Only an epoch that has a sender gave it a gap, and the recovery's roster did not have this one.

**Fix.** `RosterFile.ListReaderGaps` adds a gap up to the last recovery's floor for each former member. Nodes and verified subscriptions read with it, under the rule of [F426](bug-F426-gap-before-a-membership.md). A position in a gap is valid.

| Option | Why not |
| --- | --- |
| Add the gap to `ListGaps` | Both verifiers and the evidence format define which gaps an export may span. |
| Report it in `passed` | Every position would get a sequence that nodes of the previous release refuse. |

**Cost.** No node can tell whether a former member had returned. A read that names one reports `lost` after any later restore, and the status lists the gap.

**Test.** `TestGapOfAFormerMemberIsALossForReadersOfThatSender`.
