# F211: a backup of `archive_dir` undid the review of release times

**Found by** a model-run tester of the fix of F197.

**How it showed.** The review had rewritten archive files whose certificates a faulty supplier had stripped. `archive_dir` alone was then restored from a backup without
those revisions. 99 of 100 proofs were `unproven_release` again, also after another restart, with two honest holders connected.

**Cause.** The manifest counted the files as reviewed, and recorded no revision. The check of a file compares no certificates.

**Fix.** The manifest has the span of the rewritten files and a checksum of their names. The node compares it with the directory at each
start and about once a minute, and reviews the span again if they differ.

A review of the first version found three cases that it missed:
- It compared only at a start and after a missing file, so it did not notice files that were swapped under a running node.
- A lost revision that the peers supplied again got the name of the backup's file. A file restored within the span now has a revision.
- A manifest from before the fix named no revisions, although its directory had some. The fields are now always written, and a manifest
  without them causes one review of all files.

**Options.** A list of all revisions would grow the manifest without bound. A review at each start would read the whole history.

**Tests.** The four of `internal/store/copy_revisions_test.go`, first `TestArchiveBackupFromBeforeTheReviewIsReviewedAgain`.

**Cost.** 24 bytes in the manifest, which earlier builds of format 5 refuse. One listing a minute for each group of the span. The repair
of a file in the span can cause another review of the span. Until a review ends, the node serves the backup's release times.
