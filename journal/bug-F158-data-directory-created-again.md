# F158: a running node creates a vanished data_dir again (open)

**Found by** a model-run tester of the fix of F139.

**How it showed.** After `data_dir` was renamed, the node created it again for its next checkpoint. `mv` then put the old directory inside the new one,
and the node stayed at `storage_unavailable`. No wrong answer was seen: it resumes if the new directory is removed first.

**Cause.** Only the store checks its manifest. The checkpoint log, the synchronization log and `textfile.Store` create missing ancestors.

**Fix.** None was tried. Only the node's start should create `data_dir`, which changes about a dozen writers.

**Tests.** `TestLogDoesNotCreateAMovedDataDirectoryAgain` in `internal/checkpoint` is expected to fail. It covers the checkpoint log only.
