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

**File times** show three more restores, and a node reads them before it opens its stores. On four processes, the first two forked the group before, and now make it wait.

| Restore | Sign |
| --- | --- |
| A copy that keeps its times, also of an earlier release or by `rsync` | A file was born after the last write to any file. |
| A directory that was moved back | It changed after its files, and [together with its parent](bug-F188-intact-directory-counts-as-restored.md). |
| Plain `cp` over the directory | `ORIGIN` was written after the last rename in the directory. |

A change time alone would be simpler, and would cover `cp -a` in place. But `chown -R` and `chmod` leave the same times, and container platforms run those at each start. One dead member would then stop such a group after a power loss.

**What remains.** A [copy that reproduces all file times](lost-state.md#what-no-node-can-know) passes if it is from the last second before a crash.
So do a standby's directory, one whose owner was changed after its move, and an earlier release's backup that was copied without its times or to a file system without birth times.
The runbook's line covers all of them. [No rule](bug-F3-restore-from-backups-of-different-ages.md) covers a block-level snapshot.

**Tests.** `TestBackupOfAStoppedNodeThatIsRestoredInPlaceIsACopy` and `TestBackupOfARunningNodeThatIsRestoredInPlaceIsACopy` and those of `outdated_test.go` in `internal/origin`, and
`TestNodeRenewsItsOriginWhileItCommitsAndWhenItStops` in `internal/node`.

**Cost.** One small file and two syncs a second on a busy node, beside the commits and not before them, and up to four syncs in a roster change. Their effect on latency was not measured.
A start reads the times of each file. A directory that is moved to another path counts as restored once, like a copy.
A node that cannot create the file after its start does not vote.

## A copy of the last second

A backup from after the last renewal has the right identity in `ORIGIN`, and `cp -a` writes it into the same inodes with their times. Two signs now show it. Neither costs a commit anything, or is lost in a power loss.

| Restore | Sign |
| --- | --- |
| `cp -a` or `cp -Rp` over the directory | `cp` cannot overwrite a symbolic link, so it creates `ORIGIN.link` again. That is born after the last write to any file. |
| `rsync -a --inplace` | A log changed after the last write to any file, and `ORIGIN`, which `rsync` skips, did not. `chown -R` and a hard-link backup change both. |

| Option | Why not |
| --- | --- |
| An unsynced rename in each commit, to a name with the commit's index | A power loss undoes it. And the name vanishes between the listing and the copy of nearly every backup of a running node, so `cp` and `tar` would fail. |
| The change time of the log alone | `chown -R` sets it on an intact directory. |

**Tests.** `TestBackupOfTheLastSecondThatKeepsItsTimesIsNotIntact` runs `cp`, and `rsync` if it is installed. `TestLogThatIsOverwrittenWithItsTimeIsNotIntact` needs neither.

**Cost.** A backup has one symbolic link, which it may omit or follow. A `chmod` of only the logs of a stopped node counts as a restore once.
