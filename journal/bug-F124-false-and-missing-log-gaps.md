# F124: the synchronization log omits a gap, or states a false one

**Found by** a model-run tester, after K13's fix. A segment that was truncated to 0 bytes was no gap. The tester's lead, that an export during an append states a false one, was confirmed by a test.

**Cause.** Only a damaged record began a gap, and nothing ordered a read against a write.

**Fix.** An empty segment is a gap, since its name is the time of a round that it should have. A lock covers the creation and the write, but not the sync.

**Limit.** A cut at a record's boundary, or a deleted segment, leaves no trace.
`TestExportStatesRoundsThatWereRemovedWhole` in `timekeeper` shows both, and is expected to fail. A valid log never proved that no round is omitted: only the statement of damage is incomplete.

**Tests.** `TestExportSelectsRangeAndStatesDamage` and `TestAppendInProgressIsNoGap` in `timekeeper`.

**Cost.** An append waits for the read of one segment.
