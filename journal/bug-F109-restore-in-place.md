# F109: a backup that is restored in place counts as intact

**Found by** a model-run tester of the [F3 fix](bug-F3-restore-from-backups-of-different-ages.md). Three members ran `cp -a BACKUP/. DATA_DIR`, omitted the runbook's line for `ORIGIN`,
and started before the newest backup. They served "ABC settles" at the sequence of "XYZ halted".

**Cause.** `cp` overwrites a file and keeps its inode, and `rsync` skips an unchanged one. `ORIGIN` never changed after the first rejoin, so every backup had the right line.

**Fix.** A node replaces `ORIGIN` by a new file at each start before it votes, once a second while it commits, and at its stop. The line in any older backup then names another file.
The new file is synced before the rename, so a power loss leaves an intact record. A renewal leaves a file that no longer matches, so it never undoes an operator's mark.

**Options.**

| Option | Why not |
| --- | --- |
| Renew in each commit | Two more syncs before each vote. |
| A counter in an extended attribute or a time stamp | `cp -a` and `rsync` restore those too. |
| A file outside `data_dir` | The service may write nowhere else. |

**What remains.** A snapshot from the last second before a crash passes, and lacks at most that second. So does a directory that was moved aside and back, or a standby's, like a block-level snapshot.
A file system without birth times can give a new file the inode number of an old one. The runbook's line covers all three.
`TestDirectoryThatIsMovedBackIsNotIntact` and `TestBackupOfTheLastSecondBeforeACrashIsNotIntact` in `internal/origin` show the first two, and are expected to fail. `TestUnmarkedSnapshotsWaitForTheNewestBackup` shows the fork that can follow.

**Tests.** `TestBackupOfAStoppedNodeThatIsRestoredInPlaceIsACopy` and `TestBackupOfARunningNodeThatIsRestoredInPlaceIsACopy` in `internal/origin`, and
`TestNodeRenewsItsOriginWhileItCommitsAndWhenItStops` in `internal/node`.

**Cost.** One small file and two syncs a second on a busy node, beside the commits and not before them, and up to four syncs in a roster change. Their effect on latency was not measured.
A node that cannot create the file after its start does not vote.
