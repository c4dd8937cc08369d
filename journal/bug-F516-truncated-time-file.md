# F516: a partly truncated time file is never replaced

**Open. Found** by a model-run tester. After a truncation to 100 bytes, readers refused until the file was removed, and a restart of the node exited with only `time_file: EOF`. A truncation to 0 bytes is repaired. Only the node's user can write the file.

**Cause.** `CheckPath` (`internal/timefile/writer.go`) returns the short read of `readHeader`, although the prefix is that of a time file.

**Direction.** Replace each file that has the prefix and no other writer.

**Test.** `TestRestartReplacesAPartlyTruncatedFile` is marked.
