# F241: an earlier archive file can separate links from their confirmation

**Found** in the search for siblings of [F238](bug-F238-supplier-order-hides-release-times.md).

**How it showed.** `quorate verify --cutoff` on an archive file from before that fix said `unproven_release` for a timely bulletin, if more than a segment of other links lay between it and its confirmation.
The node's exports and proofs of the same bulletins were right, since they read the file by ordinal.

**Cause.** The review of earlier files wrote the same span again, and only if a certificate changed. This file has the right certificates, and needs to become several.
A revision that removed certificates could also split runs itself, since it ignored their size.

**Fix.** The review also plans the file by today's rule. If that ends early, it writes the parts with a higher revision, and moves the file aside after the last one.
A file is now an earlier revision of each of its parts: reads prefer the part, and the file of a restored backup is moved aside once intact parts cover it.
If a part is damaged or missing, the earlier file stays and is split again. A repeated attempt keeps the parts that it has written, or a lasting error would fill `superseded/`.

**Rejected.** A file cannot keep its span and repeat the links that it needs: both verifiers require each sender's links once and in order, and reads find a link by its index.

**Tests.** `TestReviewSplitsAnEarlierArchiveFileWithSplitRuns`, `TestInterruptedSplitKeepsAllLinksAndContinues` and `TestUpgradeSplitsAFileThatWasReviewedOnlyForItsCertificates` in `internal/store`.

**Cost.** The review reads each file twice. The plan's estimate is an upper bound, so it can split a file that had all release times. The manifest has one more optional byte,
without which all files are reviewed once more, and which builds before this fix refuse.
