# K15: a stalled archive_dir blocked other reads and the shutdown

**Found by** the project's own list of limits.

**How it showed.** A read that hung held the store's read lock and a time slice, and the retention task kept the node from stopping.

**Cause.** No call to that file system had a timeout.

**Fix.** Each call runs in a goroutine, and is abandoned after 5 s; a sync after a minute or at the shutdown. Reads then fail at once until it returns, with a
retry after a doubling delay, which bounds the threads that hang. No write starts while an abandoned one may still take effect.

**Options.** A timeout around a whole read of a segment leaves out the retention task, and cannot tell a stall from a large file. Without the retry, one file
that hangs for good would end all reads until a restart.

**Tests.** `TestStalledArchiveDirectoryBlocksNeitherReadsNorClose` in `internal/store`.

**Cost.** A goroutine and a copy for each call. A medium that takes over 5 s to answer gives 503 at first.
