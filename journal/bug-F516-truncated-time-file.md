# F516: a partly truncated time file is never replaced

**Found by** a model-run tester. After a truncation to 100 bytes, readers refused until the file was removed, and a restart of the node exited with only `time_file: EOF`. Only the node's user can write the file.

**Cause.** `CheckPath` (`internal/timefile/writer.go`) returned the short read of `readHeader`, although the prefix was that of a time file.

**Fix.** A file is replaced if its first bytes, however few, are those of a time file, and it has no other writer. That replaces the case for an empty file, which skipped the test for a writer.

**Test.** `TestRestartReplacesAPartlyTruncatedFile`.
