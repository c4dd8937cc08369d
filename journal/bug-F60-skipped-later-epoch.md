# F60: a stream or export that needs a skipped later epoch

**Found by** four independent model-run checks. With `fetch_history = false`, such a stream got 200, said `live` and ended, at every reconnection. Such an export began with 200 and aborted.

**Cause.** Both checked only the epoch in which they began.

**Fix.** A stream tries its position in each later epoch that has skipped links, before its response and for each `live`. An export starts the scan of every epoch before its first byte.
A stream from now begins no earlier than the last epoch with skipped links, and so needs none of them.

**Tests.** `TestStreamKnowsThatALaterEpochHasSkippedItsRecords`, and the end of `TestOnlyAnEmptyNodeSkipsAnEpoch`.

**Cost.** An export looks up its ranges twice, and reads one more link for each epoch.
