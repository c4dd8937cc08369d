# F176: a checkpoint beyond all backups outlasts a restore of the group

**Found by** a model-run tester. The newest backup was of a node at sequence 34 of 270, which had already stored the announced checkpoint of 270. The restored group reused the sequences.
An honest export that started at that checkpoint verified as complete, and omitted 236 bulletins. A member without a backup took it for its start, and waited for its links without end, and so did the restore.

**Cause.** A node stored and offered each verified checkpoint, whatever it had delivered.

**Fix.** A node stores, offers and finds a checkpoint of an open epoch only once its delivered heads cover it. It forgets an uncovered one when it has no quorum, since the peers may return with their backups.
A restored directory deletes its uncovered checkpoints before it delivers anything, for backups of earlier releases.

**Tests.** `TestRestoredGroupDropsACheckpointBeyondItsBackups` and `TestCheckpointIsStoredOnlyAfterItsLinks` in `node`, and `TestMemberOffersOnlyACheckpointThatItsHeadsCover` in `checkpoint`.
The tester's script waited for the lagging node to store the checkpoint, which it now refuses. The adapted one waits for a peer to store it, and can also copy that peer's log into the backup.

**Cost.** A node that lags by more than a minute stores only the last announced checkpoint, and asks its peers for the others.

## A faulty member offers the lost checkpoint

**Found by** reading. The lost checkpoint keeps its valid signatures, and the heads cover it once the heights are reused. In the test, a proven export started at it, and omitted two bulletins.

**Fix.** An export does not start at a checkpoint whose last bulletin of a sender was stamped after the checkpoint's `Latest`, and takes an earlier one. The check reads one index row for each sender.
A stamp after the present refutes nothing, since the sources were ahead then.

**Option not taken.** A checkpoint has lengths and no digests, so comparing digests would change signed evidence.

**Tests.** `TestExportDoesNotStartAtACheckpointOfALostHistory` and `TestStampInTheFutureDoesNotRefuteAStartCheckpoint` in `api`.

**Cost.** Once a wrong stamp has passed, true checkpoints that end with it are skipped too, and the export is wider. A proven export of a time range is refused while one of those index rows is unreadable.

**Limits, by reading.** After a restore the group is beyond the fault bound, and the signatures cannot be revoked. The faulty member can still sign an export of its own with that checkpoint, or offer it
to an empty node as its start. A node cannot check a bulletin that its own start has skipped.
