# K22: a missing archive file was fetched only after a restart

**Found by** the project's own list of limits.

**How it showed.** The status reported `storage_file_missing`, and the node did nothing until its next start.

**Cause.** Only the opening of a store acted on the files' sizes.

**Fix.** The node checks the sizes in all its stores once a second. A short file fails the writer, so the usual recovery reopens the files and starts the
repair. That task also recovers the finished stores of closed epochs.

**Tests.** `TestDeletedArchiveFileIsFetchedWithoutARestart` in `internal/node`.

**Cost.** The node stops voting for one rejoin. A file that was only moved is fetched, unless it is back within about a second.
