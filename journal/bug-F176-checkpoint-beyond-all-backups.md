# F176: a checkpoint beyond all backups outlasts a restore of the group

**Closed** by [declared gaps](declared-gaps.md), which replace the mechanisms below.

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

## The lost checkpoint ends with a skipped bulletin

**Found by** a model-run tester's reading. A node cannot read a bulletin that its own start has skipped, and took that for no refutation. It served the proven export.

**Fix.** Such a checkpoint starts an export only if its `Latest` is not before the time by which all skipped bulletins were stamped.

**Test.** `TestExportDoesNotStartAtALostCheckpointOfSkippedBulletins` in `api`.

**Cost.** An earlier true checkpoint that ends with a skipped bulletin of any sender is passed over too. The export then needs skipped bulletins: 503 until they are fetched, or 410 with `fetch_history = false`.

## A faulty member offers it to an empty node

**Found by** reading, and shown in package tests. The offer wins until the restored group has a later checkpoint. If its heights did not exist, the node waited for them without end.
If they were reused, it took the checkpoint's time for the end of all skipped stamps, so a search after that time omitted skipped bulletins without a refusal.

**Fix.** The end of the skipped stamps is now at least the time of each anchor's certificate, whose votes follow the stamps of that very chain. If no peer serves the anchors, the node
surveys again, without the last `f` peers whose offer failed.

**Options not taken.** Requiring `f+1` offers lets `f` liars force a fetch from height 1, which the honest peers may have skipped. Lower anchors after a failure have the same fault.

**Tests.** `TestEmptyNodeStartsAlthoughAPeerOffersALostCheckpoint` and `TestStartAtALostCheckpointHidesNoLaterBulletin` in `node`.

**Cost.** Each faulty member can delay the start by one failed fetch, about 3 s. After such a failure, a node that reaches only the offering peer waits for a second one.
If an anchor was certified while the sources were ahead, searches up to that time need the skipped bulletins.

**An honest peer's offer can fail too.** If the others offer none, the node fetches from height 1, also from the ignored peer: `TestEmptyNodeCatchesUpAfterAnHonestOfferFails` in `node`.
By reading, it waits while no reachable honest member has the first links, which is beyond the fault margin. A restart with a store that is still empty repeats the survey.

**Limit, by reading.** A faulty member that has also kept the lost links can supply them, since their certificates stay valid. Only the comparison of the members' histories finds that.

## Open: the faulty member's own export

`TestCheckpointOfALostHistoryHidesNoBulletin` in `evidence` starts an export at the lost checkpoint and ends it at a later true one. It verifies as complete without the bulletin that reused a sequence, and is expected to fail.

**No verifier can refuse that file.** Take a second run without a restore, in which the first bulletin stays. A checkpoint has only times and lengths, so the group signs the same two,
and an honest member exports the same bytes. That file must stay complete. Digests in checkpoints would expose later losses, but need a new format of signed evidence in both verifiers: see [the prototype](#digests-in-checkpoints-undone).
They cannot help for checkpoints that are already signed. Nor can the restored group revoke a checkpoint of which no backup knows. An auditor compares the exports of `f+1` members.

**Attempts without a new format.** Since the verifier cannot separate the two runs, the restored group would have to sign something that the other run does not.

| Option | Result |
| --- | --- |
| Skip heights and sequences after a restore | No backup knows how far the lost history went, and both verifiers require consecutive sequences within an epoch. |
| Sign no checkpoint in a restored epoch | Every restore of the group, also one that lost nothing, would end `prove_complete` until the members change the roster. |
| Close the epoch before a sequence is reused | It works: an export that reaches the next epoch carries the closing, and both verifiers refuse a checkpoint above its heads, under the first roster too (`TestClosingAfterARestoreInvalidatesTheLostCheckpoint` in `evidence`). A node cannot do that by itself, since a successor needs the identity keys. It was not run on real processes. |

## Digests in checkpoints, undone

A prototype in `evidence` added each head's digest to the statement, which triples its size. The two checkpoints had to agree at equal heights, and the link above the start had to extend its digest.
The marked test's manifest was then refused. But:

- The false export was complete again once the restored chain had one more opening entry. The heights then differ, and a sender with an empty range has no link in the export that connects the digests.
  Exports would also have to carry every link between the checkpoints' heights.
- Nine other tests failed: three with the committed vectors, and six with the unchanged second verifier. Both verifiers must keep accepting today's format, so they would also need to know from when a group signs only the new one.

By reading, a witness would also need the digest at the collector's height, which can be below its own head, and the checkpoint log's slots would change their size.
So the fix is a new version of checkpoints, exports and that log. The parts outside `evidence` were not built.
