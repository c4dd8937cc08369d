# F111: a live topic stream reads `archive_dir` each second

**Found by** a model-run tester. It is a regression of the fix for [F64](bug-F64-cursor-file-cannot-resume.md). It needs retention, and more quiet members than the 8 segments that a process caches.

**Cause.** For its `passed` entries, a stream read every sender's last record each second, and forwarded nothing meanwhile.

**Fix.** The shared snapshot keeps the checksum of an unchanged sequence until the epoch changes, and is refreshed in its own goroutine.

| 10 nodes, 9 quiet members, 50 ms for each read of an archive file; one run each | Delay of a line: p90 | Maximum | Read from `archive_dir` |
| --- | --- | --- | --- |
| Before | 0.91 s | 1.10 s | 7.6 MB in 17 s |
| After | 0 ms | 4 ms | 1.1 MB in 16 s |

**Tests.** `TestUnchangedLastRecordIsNotReadAgain` and `TestStreamDoesNotWaitForTheReadOfTheLastRecords` in `internal/api`.

**Cost.** A `passed` entry can come one progress line later.
