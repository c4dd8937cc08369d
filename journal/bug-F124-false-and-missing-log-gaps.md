# F124: the synchronization log omits a gap, or states a false one

**Found by** a model-run tester, after K13's fix. A segment that was truncated to 0 bytes was no gap. The tester's lead, that an export during an append states a false one, was confirmed by a test.

**Cause.** Only a damaged record began a gap, and nothing ordered a read against a write.

**Fix.** An empty segment is a gap, since its name is the time of a round that it should have. A lock covers the creation and the write, but not the sync.

**Rounds that are removed whole.** A cut at a record's boundary, or a deleted segment, left no trace in the segments. After each synced append the writer now stores the segment's size in `synclog/sizes/`, and an export
states a gap where a segment is shorter or missing. The export reads the size first, so an append cannot look like a cut. The writer starts a new segment if its file has changed, since an append would hide where
the rounds are missing. A node stores the sizes of an earlier release's segments at its start. An unreadable segment gave 503 for the whole export, and is now a gap too.

| Option | Why not |
| --- | --- |
| State every period without rounds | It misses the loss of one or two rounds, and calls each outage damage. |
| Name the predecessor in each segment | It misses the last segment, and changes the format of stored files. |

The sizes are lost if the whole directory is. The node then [fetches its peers' rounds](bug-K11-past-checkpoints.md). A valid log never proved that no round is omitted.

**Tests.** `TestExportSelectsRangeAndStatesDamage`, `TestAppendInProgressIsNoGap` and `TestExportStatesRoundsThatWereRemovedWhole` in `timekeeper`.

**Cost.** An append waits for the read of one segment. Each archived round, one in 10 s, takes one more small synced file write.

**With the fix reverted.** The case of the empty segment still passed without its rule, since the stored size now shows that loss too. It now also removes the size, and fails. The test of removed rounds fails if the size is ignored.
