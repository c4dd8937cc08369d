# F176: a checkpoint beyond all backups outlasts a restore of the group

**Found by** a model-run tester. The newest backup was of a node at sequence 34 of 270, which had already stored the announced checkpoint of 270. The restored group reused the sequences.
An honest export that started at that checkpoint verified as complete, and omitted 236 bulletins. A member without a backup took it for its start, and waited for its links without end, and so did the restore.

**Cause.** A node stored and offered each verified checkpoint, whatever it had delivered.

**Fix.** A node stores, offers and finds a checkpoint of an open epoch only once its delivered heads cover it. It forgets an uncovered one when it has no quorum, since the peers may return with their backups.
A restored directory deletes its uncovered checkpoints before it delivers anything, for backups of earlier releases.

**Option not taken.** Refusing a start checkpoint that covers a link with a later stamp would also hold against a faulty member. But it would refuse true checkpoints after sources that were ahead.

**Tests.** `TestRestoredGroupDropsACheckpointBeyondItsBackups` and `TestCheckpointIsStoredOnlyAfterItsLinks` in `node`, and `TestMemberOffersOnlyACheckpointThatItsHeadsCover` in `checkpoint`.
The tester's script waited for the lagging node to store the checkpoint, which it now refuses. The adapted one waits for a peer to store it, and can also copy that peer's log into the backup.

**Cost.** A node that lags by more than a minute stores only the last announced checkpoint, and asks its peers for the others.

**Limit, by reading.** The lost checkpoint keeps its valid signatures. After a restore, which is beyond the fault bound, a faulty member that has kept it can still offer it once the heights are reused.
