# F821: a bucket's `ROSTERS` cannot be replaced

**Found by** a model-run tester, on four real nodes, one of them with a write-once bucket.

**How it showed.** After a roster change, the store answered 500 for that object, or two of its bytes were wrong. The node reported `archive_unavailable`, and still did 75 s after the upload of the tombstone.
With an archive file in its place, the tombstone ended the problem within 2 s. A restore that has only this object of an epoch would wait as long; that is shown in the test alone.

**Cause.** `ROSTERS` had one fixed name, and was opened without a listing. So a tombstone hid nothing, and the repair was an overwrite, which such a bucket refuses.

**Fix.** As for checkpoints, the writer and the reader take the first of `ROSTERS`, `ROSTERS.r1` and so on that has no tombstone. The node writes the tombstone of a damaged one itself.

**Cost.** One listing a minute for each later epoch. A directory is as before.

**Test.** `TestBucketReplacesUnusableRosters`.
