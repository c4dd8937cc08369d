# F329: a node that has lost part of its store counts as intact

**Found by** a model-run tester of the operator's tools. Of four members, one was behind, one restored a marked backup, and one had lost its manifests, its log or `epoch-2/`.
These three did not wait for the fourth, which had the only copy of three confirmed bulletins, and reused their sequences.

**Cause.** `ORIGIN` showed only that the directory was no copy. No loss within the directory changed it, so the damaged node was one of the `n-q+1` members with all their votes.

**Fix.** `ORIGIN` also has the epoch of the last rejoin, which is durable before the first vote of that epoch. Before its first write, a recovery reports a lost frame, snapshot or offloaded lock,
and a missing manifest or log file. If that concerns this epoch, the node writes `restored`, which lasts until a rejoin. Recoveries at run time take the same path.

| Option | Why not |
| --- | --- |
| Mark whenever an adopted epoch has no store | A member that was absent during a change has none, and neither has a group that loses power between `roster.json` and the first manifest. |
| Mark after the stores are open | The recovery's checkpoint removes the evidence, so a crash in between loses the mark. |
| Mark for damage in a closed epoch | It holds no vote of the current one. |

**Tests.** `TestNodeThatHasLostVotesDoesNotCountAsIntact` in `internal/node`, and `TestOnlyALossInTheVotedEpochMarksTheDirectory` and `TestLossAtRunTimeLastsUntilARejoinInItsEpoch` in `internal/origin`.

**Cost.** One more write of `ORIGIN` for each epoch, before its first vote. If fewer than `n-q+1` running members are undamaged, the group waits for all members or for `restore_without`.

**Open.** If the last log frames and the sync mark are both damaged, in files that still exist, the recovery finds no loss (`TestLossOfALogAndItsSyncMarkIsRecorded` in `internal/store`, expected to fail).
The mark is not synced at a commit, so a power loss can leave it invalid too. Counting that as a loss would make a group wait for every member after a power loss.
A directory of an earlier release has no epoch in `ORIGIN` until its first rejoin. Until then damage counts, but a missing `epoch-N/` passes for a new one.

## Four more cases

**Found by** a model-run tester of the fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A damaged member of a healthy group deleted its valid checkpoints (a regression of the fix). | Its mark was that of a copy, whose uncovered checkpoints are deleted before any fetch. | The mark is now the file's identity and `damaged`. That node deletes uncovered checkpoints only after its rejoin. | `TestDamagedNodeDeletesOnlyTheCheckpointsThatTheGroupDoesNotCover` |
| Without `roster.json` and `seal`, a node helped to reopen a closed epoch. | It counted as intact below its voted epoch. | It counts as restored there. It still votes after the wait, so the refusal ends. | `TestDirectoryIsNotIntactBeforeItsVotedEpoch` |
| A fork after an upgrade with missing logs, or with damaged manifests on a full disk. | The store passed for a new one. | A manifest that counts frames while no log file has one is damage. So is `damaged-N/` without a manifest. | `TestLossWithoutASyncMarkCountsAsDamageAfterAFailedRecord` |
| A fork after a power loss and the loss of both logs. | The sync mark had reverted. | The same rule for logs. | The same test. |

**Cost.** A restored group waits for all members in these cases too. A crash between a damaged node's rejoin and the deletion leaves a checkpoint of lost links, as F176 describes for a faulty member's.

**Open, by reading.** A reverted sync mark still hides lost last frames if another frame survives, or if the manifest counts no frame yet. One missing log file of an earlier release does not count either.
The test also showed that an uncovered checkpoint can outlast the rejoin, probably since the deletion stops at a newer, covered one. It reports that as a known race.

## Later

[One list](lost-state.md) has replaced these cases. The last frames are [an assumption](lost-state.md#a-second-attempt), as in K7. A damaged node no longer deletes checkpoints: links are lost only with an epoch that a recovery closes, and their sequences are not issued again.
