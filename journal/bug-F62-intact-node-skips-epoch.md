# F62: a node with an intact disk skips an epoch

**Found by** an independent model-run check. A node that was down during two roster changes started the epoch between them near its end, for good with `fetch_history = false`.

**Cause.** The rule for an empty `data_dir` looked only at that epoch's store. The current epoch had the same mistake after a restart, since its check of the previous epoch was in memory.

**Fix.** An epoch may be skipped only if its store and all earlier ones were empty when the node started or last entered an epoch.

**Options.** Looking at the earlier stores at the time of the decision would keep an emptied node from skipping a long epoch after it has fetched a short one.

**Test.** `TestOnlyAnEmptyNodeSkipsAnEpoch`.

**Cost.** An emptied node that restarts while it fetches its first epochs fetches the remaining closed ones whole.
