# F276: a removed member's node panics at the roster change, and at every later start

**Found by** a model-run tester, in a random load with roster changes.

**How it showed.** The group became smaller while the removed member's last checkpoint had only empty chains. Its node exited with `index out of range [4] with length 4`.

**Cause.** An idle node has the last roster with its key, and the store of the last adopted epoch. The search for checkpoints that a restore has left uncovered compared a checkpoint of the one with the heads of the other.
A positive height usually ended that comparison before the last index.

**Fix.** An idle node, which signs and offers no checkpoint, does not compare them. Its other uses of that store were read, and none takes a member's index.

**Test.** `TestRemovedMemberRunsWithACheckpointOfItsLargerRoster` in `internal/node` panics without the fix.

**Cost.** None.
