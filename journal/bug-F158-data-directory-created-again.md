# F158: a running node creates a vanished data_dir again

**Found by** a model-run tester of the fix of F139.

**How it showed.** After `data_dir` was renamed, the node created it again for its next checkpoint. `mv` then put the old directory inside the new one,
and the node stayed at `storage_unavailable`. No wrong answer was seen: it resumes if the new directory is removed first.

**Cause.** Only the store checks its manifest. The checkpoint log, the synchronization log and `textfile.Store` create missing ancestors.

**Fix.** `disk.OS` remembers each directory in which the process holds a lock, which are those of its open stores. While one is missing, `MkdirAll` creates neither it, nor an ancestor, nor anything below it.
All writers create directories through that call, and their writes fail until the directory returns.

**Option not taken.** Changing each of a dozen writers would have left the next one free to repeat the mistake.

**Tests.** `TestLogDoesNotCreateAMovedDataDirectoryAgain` in `internal/checkpoint` covers the checkpoint log, `textfile` and the store of a later epoch, after a move of the directory or of its parent.

**Cost.** One more `stat` for each of those writes.
