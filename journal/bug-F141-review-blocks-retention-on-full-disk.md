# F141: unreviewed links kept retention from freeing a full disk

**Found by** a model-run tester of the storage fixes, on unchanged processes.

**How it showed.** `archive_dir` returned after `data_dir` had filled, and the node stayed at `storage_unavailable`. It needed a backlog, or an upgrade.

**Cause.** A period is copied only after the review of its release times, and the review needed a writable disk.

**Fix.** On a full disk, the review reads the last checkpoint and keeps the better certificates in memory, from where the copy takes them. The manifest still
lists the links as unreviewed, so a restart or a recovery repeats the review.

**Options.** Copying without the review would let a liar's stripped certificates reach `archive_dir` for good.

**Tests.** `TestRetentionOnAFullDiskCopiesReviewedCertificates` in `internal/store`.

**Cost.** Recovery waits for the review step in progress. The review still needs the answers of `n-f-1` peers.
