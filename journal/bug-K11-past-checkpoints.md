# K11: past checkpoints are lost with the disks

**Found by** the project's own list of limits. A node asked its peers for a checkpoint only during an export. Once every member had replaced its disk, none enclosed a past day.

**Fix.** A live node walks through the past UTC midnights, and stores the checkpoints on both sides of each, with the search that exports use. It passes a midnight only when the result is near it or `n-f-1` peers have answered.
`checkpoints-fetched` has the next date, so a disk asks once for each day.

**Options.** Every minute's checkpoint would take 720 times the searches. A copy in `archive_dir` helps only groups that have one, and a wiped node does not read its predecessor's files.

**Test.** `TestEmptyNodeFetchesTheCheckpointsThatEnclosePastDays`.

**Cost.** Up to two questions to each peer for each active day. After all disks are replaced, a proven export of a shorter period grows to whole UTC days.

**A holder that is down.** A model-run tester noted that `n-f-1` answers passed a day for good, although the absent member might alone have its checkpoints. The stored date now advances only past a near result or the answers of all.
The walk goes on, and returns there after a day or a restart (`TestDayIsFetchedAgainIfItsOnlyHolderWasDown`). While a member stays absent, a node repeats the later searches daily.

## The synchronization log

**Fix.** A live node extends the current epoch's log backward from its own first round, 256 KiB at a time, and verifies each round. It takes only adjacent rounds from a peer, and crosses a gap only with the best answer of `n-f` members,
so a liar can thin the log to a third but cannot cut a period out. `synclog/fetched` ends the search.

**Options.** A copy in `archive_dir` helps only groups that have one. Asking the peers during an export stores nothing, so the log would still end with the last original disk.

**Tests.** `TestSynchronizationLogOutlastsTheLossOfItsDisk` in `node`, and `TestCopyHasOnlyVerifiedEarlierRoundsInOrder` in `timekeeper`.

**Cost.** Two messages. A new disk fetches about 85 MB for each day of the epoch at 61 members, at up to 2.6 MB/s. Every node asks each peer at least once in epoch 1.

**Rounds since a backup.** A restored directory cannot be told from one of a node that was stopped, so the node fills the gap before every segment, and each start begins a segment.
`synclog/fetched` now has the time up to which that is done, and a backup brings its own. A query names both ends of the gap, so a copy repeats no round of the node's own, and peers send nothing for an outage of the whole group.

**Closed epochs.** A quorum of retired keys can sign any round, no closing names the rounds, and the members archive different ones. One faulty member could then make an honest node sign false rounds, as in F121.
That was first taken to rule out any fetch. But most changes retire few keys. If the retired keys and `f` current members are fewer than the old quorum, each round has the vote of an honest member under a key that it still guards.
The node fetches the log of each such epoch: at 61 members, while at most 20 of its keys are replaced or removed.

| Option for the other epochs | Why not |
| --- | --- |
| Fetch within the closings' times | It trades missing rounds for forged ones under an honest signature, and lets a liar fill a true gap without end. |
| Require `f+1` peers with the same round | Each member archives one round in 10 s at its own phase, so few rounds have that many holders. |
| Accept each round that has `f+1` votes under current keys | Tried. Such a round is genuine, but it has only a quorum of votes, so few qualify, and none after a change of all keys. With 2 of 4 keys retired, the node regained a round in 9 of 20 runs of the test below. Replies without such a round also end the search for good. |
| Have the holder sign its log with its new key | A faulty holder signs forged rounds too. |

**Fix for those epochs.** A node takes the rounds that the closing [pins](pins.md) (`TestSynchronizationLogOfRetiredKeysOutlastsTheLossOfItsDisk`, `TestNewHostRegainsThePinnedEvidenceOfRetiredKeys`).
Rounds that an earlier release archived have no pin: one that an honest peer holds, and one that a faulty peer has forged with retired keys, look the same. The members that keep their disks still export theirs.

**Tests.** `TestSynchronizationLogRegainsTheRoundsSinceABackup` and `TestSynchronizationLogOfAClosedEpochOutlastsTheLossOfItsDisk` in `node`.

**Cost.** After an absence of over 30 s a node fetches those rounds, and asks each peer once if nobody has any. At its first start after the upgrade it reads its logs once in the background.
