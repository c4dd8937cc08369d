# F140: retention did not free a disk that the older history had filled

**Found by** a model-run tester of the storage fixes, on unchanged processes.

**How it showed.** A node with retention started from a checkpoint, and the fetch of the skipped history filled `data_dir`. It stopped voting for good.

**Cause.** Retention works on a full disk only after a failed recovery. Only the fetch recovered the older store, and it runs only while the node is live.

**Fix.** `ArchivePeriods` recovers a failed older store first. The fetch reads the heads again after any recovery.

**Tests.** `TestRetentionFreesADiskThatTheOlderStoreHasFilled` in `internal/store`.

**Cost.** None. The fetch can still fill the disk again, and the node then stops voting until retention has freed it.
