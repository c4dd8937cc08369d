# F169: a damaged archive file that no peer has blocks the repair of the others

**Found by** a model-run tester. One file was damaged at all members, and another at one node only. That node answered 503 for the second without end.

**Cause.** `restoreFiles` always took the first unreadable ordinal, and returned at its error. Reads of the lost file also filled the 64 entries of the list.
A gap that could not be filled also stopped the check of a random file.

**Fix.** A file that fails gets one entry at the end of the queue, outside the limit of 64. Each call tries all new entries, and the 16 that have failed least recently.
An error of the node's own disk takes precedence in the result, so that it never counts as a loss at the peers.

**Tests.** `TestFileThatNoPeerHasDoesNotBlockOtherRepairs` and `TestFailedFilesLeaveSpaceForNewOnesAndTakeTurns` in `store`.

**Cost.** While files are lost, each call of the retention waits for the failed fetches of up to 16 of them, instead of one.
