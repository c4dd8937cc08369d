# F261: a member that restores a backup from below a gap stays unready

**Open,** as a case of [F223](bug-F223-newest-backup-with-a-gap.md), which has the options and the marked test.

**Found by** a model-run tester. After the procedure for a gap, a member restored its earlier backup. It was unready after 75 s.

**Cause.** A store that has links can only extend them, so the catch-up ends at the gap. `restore_from` applies only to an empty store.

**Changed.** [The manual](../docs/operations.md#a-backup-with-a-gap) says to empty that member, which passed for the tester. No change of the code was tried.
