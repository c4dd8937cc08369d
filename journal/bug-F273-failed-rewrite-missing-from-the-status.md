# F273: the status omits a revision that does not fit `archive_dir`

**Found** by a model's reading of the code. It was not run on separate processes.

**How it showed.** In a store test, `archive_dir` had no space for the parts of a file that the review had to split. The file kept its missing release times, and `RetentionError` stayed nil,
so the status would have no `archive_unavailable`.

**Cause.** Only `ArchivePeriods` and reads reported failures of the directory, and the shorter files of new periods can still fit. The node logs a failed review at debug level, since its usual cause is absent peers.

**Fix.** A rewrite that fails on a full or read-only directory is logged once, and is part of the status until the review of that file ends.

**Test.** `TestStatsReportARevisionThatDoesNotFitTheDirectory` in `internal/store`.

**Cost.** After space is freed, the report lasts until enough peers answer that review.
