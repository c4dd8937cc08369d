# K23: a full disk kept a partial offload file

**Found by** a model's review of the code ([review.md](review.md)). It was not shown on a running node.

**How it showed.** A commit whose offload file met a full disk left the partial file. Only a log checkpoint deleted it, and that needed the space.

**Cause.** The error path had no cleanup.

**Fix.** The failed commit deletes its file. No log frame can refer to it, since the frame is written after the file. Deleting every unreferenced file during a recovery
was rejected: a frame whose sync failed may still reach the disk, and refer to one.

**Test.** `TestFailedOffloadLeavesNoFile` in `internal/store`.

**Cost.** None.
