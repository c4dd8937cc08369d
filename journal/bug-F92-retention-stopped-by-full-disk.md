# F92: retention never freed a full disk

**Found by** a model-run tester of the operator's procedures, on unchanged processes.

**How it showed.** `archive_dir` was unmounted until `data_dir` filled. After the mount, and after a restart, the node copied and removed nothing, and did not
vote.

**Cause.** Retention needed a working writer, and recovery needs space for a checkpoint.

**Fix.** While recovery fails for lack of space, retention works on the last checkpoint alone. It writes the files, overwrites the manifest in place, and
deletes the segments. If the history has no cut, it adds one at that checkpoint, and the next recovery replays the log behind it.

**Options.** A reserve file that is deleted on a full disk would be used up by the catch-up before the first period is copied.

**Tests.** `TestRetentionFreesAFullDisk` in `internal/store`.

**Cost.** Recovery waits for the file in progress. The overwrite needs free space on a copy-on-write file system. F140 and F141 were its remainders.

**With the fix reverted.** The test fails if retention does nothing without a writer, and its second case fails if no cut is added.
