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

**Open.** The log of a closed epoch is not fetched (`TestSynchronizationLogOfAClosedEpochOutlastsTheLossOfItsDisk`). A quorum of retired keys can sign any round, no closing names the rounds, and the members archive different ones, so no peer confirms another's.
One faulty member could then make an honest node sign false rounds, as in F121. A safe copy needs a new signed commitment to each log. Nor does a node fill a gap within its log, as that since a restored backup.
