# F241: an earlier archive file can separate links from their confirmation

**Found** in the search for siblings of [F238](bug-F238-supplier-order-hides-release-times.md). **Open.**

**How it shows.** `quorate verify --cutoff` on an archive file from before that fix says `unproven_release` for a timely bulletin, if more than a segment of other links lies between it and its confirmation.
The node's exports and proofs of the same bulletins are right, since they read the file by ordinal.

**Cause.** The review of earlier files writes the same span again, and only if a certificate changes. This file has the right certificates, and needs to become several.

**Attempts.** A revision with the same span cannot help, since the order of its links is fixed. Several files in place of one need a new rule for revisions: a backup to which files are only added
keeps the old file, and only a revision of the same span supersedes it. That rule is not written. A node writes a *lost* file again as several, with all release times, if its peers supply the links.

**Test.** `TestReviewSplitsAnEarlierArchiveFileWithSplitRuns` in `internal/store` is expected to fail.
