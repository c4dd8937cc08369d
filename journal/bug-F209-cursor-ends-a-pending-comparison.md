# F209: a reconnect ends a pending comparison of checksums

**Found by** a model-run tester, as a lead from reading. A package test confirmed it, and it was not run on real processes. **Fixed.**

**How it showed.** The group had reused sequences, and a node had started from a checkpoint after them. A subscriber of the lost history waited there, and reconnected once the node had fetched the skipped record.
It was accepted, and so skipped the new bulletin at its last sequence.

**Cause.** A cursor proves the records before it, so they are not compared. The progress lines of the waiting stream already had a cursor behind the skipped record.

**Fix.** While a comparison is pending, progress lines repeat the request's cursor, which may be empty. That caused [F217](bug-F217-pending-cursor-lacks-after.md), whose fix replaces this one.

**Option not taken.** Comparing in spite of a cursor would make every resume depend on records that the node may not hold.

**Test.** `TestCursorOfAPendingComparisonDoesNotEndIt` in `api`.

**Cost.** See F217.
