# F334: retention does not free a full disk after a missed roster change

**Found** by a model-run tester, on unchanged processes.

**How it showed.** A stopped node with a full disk missed one bulletin and a roster change, and started with retention newly enabled. Its first cut needed a split, because of a damaged row or a bulletin younger than `local_retention`.
0 bytes were free after 40 s, until another restart. With the fix, 25 MiB (damaged row) and 29 MiB (young bulletin) were free after 4 s, in one run each.

**Cause.** Without a writer, retention removes a new cut only after another recovery of the store. `runFileChecks` recovered only the finished stores of closed epochs.
It left the others to `runClosedEpochFetches`, which waits for the first engine, which needs a writable disk.

**Fix.** `runFileChecks` also recovers a failed, unfinished store. It repeats what `deliverStoredLinks` does at the start of each epoch, under the same mutex. That fetches nothing, so it need not wait for the survey.

**Test.** `TestUnfinishedClosedEpochIsRecoveredBeforeTheFirstEngine` in `internal/node` fails without the fix. It checks the recovery, not the removal of segments.

**Cost.** One recovery attempt a second for each such store while it is failed, as for a finished one. Meanwhile the node does not count its heads of that epoch as all that it can supply.
