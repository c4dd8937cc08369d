# F402, F427: a recovery trusted the locks and ballots of a backup

**Found by** a model-run check. With all members honest, a restore gave a delivered sequence a bulletin that had got 410 `expired`, and both proofs verified (F402).
After a backup from the middle of a closing, searches of the lost period said that they were complete (F427).

**Cause.** A recovery used the rules of an ordinary closing, which assume that no vote is lost. It closed at the locks of the backups, which the lost history may have outranked.
It also completed a closing that a backup had prepared, although a later ballot may have decided other terms. That closing got the time of the restore, and the gap of the next epoch began only then.

**Fix.** A member is *recovering* while it may lack votes, or holds `f+1` loss statements that have not expired. It then prepares only a recovery at its delivered heads, and honors only the prepare certificates of recoveries.
It gives up a lock or a prepared closing only once every member outside `restore_without` has reported heads that are no higher. The bulletins of such locks go to `unretained/`.
The gap of an epoch without links starts with the previous epoch, which also corrects groups that an earlier release has recovered.

| Option | Result |
| --- | --- |
| Delivered heads alone | A mutation of the model: `f` liars and one restored member force a recovery, and a quorum drops a link that a running member has delivered. |
| Complete a prepared closing, and recover from the next epoch | A mutation: it delivers a lock whose sequence the lost epoch had reused. |
| Members with all their votes insist on their locks | Not built. `2f` such members beside one restored one look like `f` of them and `f` liars beside `f+1` restored ones, where the lock may be outranked. |
| Discard the prepared closing from the seal | Not built. The statements can expire, and the member would then have forgotten a commit vote. |

`model/closing/recovery_locks.go` has 712,846 states with a liar, and 6.9 million without one (`-long`). Its prepare phase is atomic.

**Same mistake elsewhere.** A head that could not be read passed the check against a replayed recovery, so a node could set a live epoch aside. It now keeps the epoch until the read succeeds, and looks below a damaged head.

**What remains.** In a forced recovery, the liars can reveal a withheld confirmation after an honest member has reported its heads. That bulletin then ends in the declared gap. It takes `f+1` faults, and no sequence is reused.

**Cost.** A bulletin that the backups have only as a lock is lost. A roster change that was prepared and not decided is undone. A recovery with locks waits for a status of every member outside `restore_without`, which the log names.
No message has changed, but with locks or a prepared closing in the backups, a quorum must run one release.

**Tests.** `TestRecoveryDeliversNoLock`, `TestRecoveryReplacesAPreparedClosing` and `TestRecoveryAbandonsALockOnlyOnceAllMembersHaveReported` in `epoch`, `TestGapOfAnEpochWithoutLinksCoversTheTimeBeforeItsClosing` and `TestUnreadableHeadsRollNoEpochBack`.
`TestRestoredGroupDeliversNoLockOfABackup` replaces `TestRestoredGroupKeepsADamagedHeadThatAnotherBackupHasLocked`, which demanded the unsafe result.
