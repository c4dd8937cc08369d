# F191: a node with a confirmed conflict acknowledges a repeated publish

**Found by** a model-run tester of the F108 fix. A node refused reads of its own discarded branch, but answered a repeated id of that branch with 200.

**Cause.** Only reads checked for conflicts, and the lookup of an id reads the same store.

**Fix.** A publish with a repeated or dropped item waits for the first comparison, and gets 503 if the node's own chain has a confirmed conflict. If it has new items too, the answer is `outcome_unknown`.
A check before each publish would delay new bulletins after each start.

**Test.** `TestRepeatedPublishIsRefusedAfterAConflictOfItsSender` in `api`.

**Cost.** Just after a start, a repeated publish waits as a read does.
