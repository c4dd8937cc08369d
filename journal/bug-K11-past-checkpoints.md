# K11: past checkpoints are lost with the disks

**Found by** the project's own list of limits. A node asked its peers for a checkpoint only during an export. Once every member had replaced its disk, none enclosed a past day.

**Fix.** A live node walks through the past UTC midnights, and stores the checkpoints on both sides of each, with the search that exports use. It passes a midnight only when the result is near it or `n-f-1` peers have answered.
`checkpoints-fetched` has the next date, so a disk asks once for each day.

**Options.** Every minute's checkpoint would take 720 times the searches. A copy in `archive_dir` helps only groups that have one, and a wiped node does not read its predecessor's files.

**Test.** `TestEmptyNodeFetchesTheCheckpointsThatEnclosePastDays`.

**Cost.** Up to two questions to each peer for each active day. After all disks are replaced, a proven export of a shorter period grows to whole UTC days.

**Open.** The synchronization log is still not restored (`TestSynchronizationLogOutlastsTheLossOfItsDisk`). No bulletin's proof depends on it, and each member exports it under its own signature. Restoring it takes a new transfer of
85 MB for each day at 61 members, which I did not attempt in a round without features.
