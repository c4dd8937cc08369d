# F93: with retention, each closed epoch kept its own cache

**Found by** an independent model-run test, on unchanged processes.

**How it showed.** After 24 roster changes and one export, a node with retention had 323 MiB instead of 62, and kept them.

**Cause.** The limit of 8 decoded segments applied to each store's directory. The cache of inner index pages had the same flaw, with up to 3 MB for each store.

**Fix.** The process has one cache of each kind.

**Test.** `TestAllDirectoriesShareOneBoundedCache` in `internal/store/periodfile`. The finder's script now ends at 100 MiB.

**Cost.** Concurrent reads of different epochs share the 8 segments, as those of one epoch do.
