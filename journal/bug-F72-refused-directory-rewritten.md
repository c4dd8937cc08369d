# F72: a node rewrote another member's data directory before it refused it

**Found by** an independent model-run check, on unchanged processes.

**How it showed.** A firm that had joined in epoch 2 started on the `data_dir` of another such firm. It exited with the right error, after it had rewritten the manifests and snapshots of epoch 1.

**Cause.** The stores were opened in turn, and opening one writes a log checkpoint. The store of an epoch without the member names no owner, so only that of epoch 2 differed.

**Fix.** The manifests of all adopted epochs are checked, without a write, before any store is opened. This also covers a later epoch with another roster or format version.

**Test.** `TestDirectoryOfAnotherLaterMemberIsRefusedWithoutAWrite` in `internal/history` counts the writes: 38 before the fix.

**Cost.** A start reads each manifest twice.
