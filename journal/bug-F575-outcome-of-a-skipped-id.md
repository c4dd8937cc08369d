# F575: a left-out member reports a lost bulletin as delivered

**Found by** a model-run check of the fix of [K304](bug-K304-retry-confirms-a-lost-record.md), which was incomplete.

**How it showed.** A member had started from a checkpoint with `fetch_history = false`, and was fetching its history after a change of that setting. The others restored without it, and gave up one of its bulletins.
While a retry of that id was in progress, `/v1/outcome` answered `delivered` with the lost record, although the member reached no peer.

**Cause.** Only the record that the search by id finds waited for a quorum. That of `FindSkippedRecord` did not, and it can come from the node's own disk.

**Fix.** Both wait for the same confirmation.

**Cost.** The outcome of a skipped, pending id takes that confirmation and a second lookup. Without a quorum it gets 503.

**Test.** `TestOutcomeIsDroppedOnlyIfCurrentAndSettled` required `delivered` without a quorum for that record. It now requires 503, and `delivered` with a quorum.
