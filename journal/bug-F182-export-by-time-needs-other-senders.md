# F182: an export of one sender by time was refused for the skipped bulletins of others

**Found by** a model-run tester of the clients.

**How it showed.** At a node with `fetch_history = false`, `export --sender SELF --from-time T` got 410 `not_stored`, although the node had all of its own bulletins.

**Cause.** The scan for the time range covered all senders and sequences, and the selection was applied to its result.

**Fix.** The scan gets, for each sender, the last sequence that the export does not need: all of them for a sender that is not selected, and those before `from_sequence` otherwise.
It is the mechanism of a stream's `after`. A lost index row of a sender that is not selected no longer fails the scan either. One scan for each sender would have needed no new parameter,
but would have given up the single pass over the time index.

`to_sequence` does not narrow the check. That matters only while a fetch has passed that sequence and not ended.

**Test.** `TestExportByTimeNeedsOnlyTheSelectedBulletins` in `internal/api`, which also requires the refusal of each selection that may have a skipped bulletin.

**Cost.** None.
