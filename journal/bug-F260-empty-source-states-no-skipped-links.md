# F260: a source with an empty store states that it has skipped nothing

**Found by** a model-run tester. In a second restore of a group with a gap, two members had no backup. One named the other in `restore_from`, and that one named a member with both sides.
The first fetched from the first link, stopped at the gap, and was unready after 50 s.

**Cause.** A node answered the start query from its empty store, before its own source had told it where to start.

**Fix.** Until then its answer is empty, and the peer asks again. It answers once its store has a link, its source has skipped nothing, or the closed epoch is finished or has lost links.
Waiting for a link alone would stop a group without links whose quorum needs the asking node.

**Tests.** `TestEmptyNodeWaitsForTheStartOfAnEmptySource` fails without the fix. `TestEmptySourceAnswersIfItsOwnSourceHasSkippedNothing` covers the group without links. The tester's case passes.

**Cost.** Empty members that name each other wait until an operator changes the setting, as their logs ask. They used to fetch from the first link.
