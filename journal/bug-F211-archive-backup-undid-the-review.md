# F211: a backup of `archive_dir` undid the review of release times

**Found by** a model-run tester of the fix of F197.

**How it showed.** The review had rewritten archive files whose certificates a faulty supplier had stripped. `archive_dir` alone was then restored from a backup without
those revisions. 99 of 100 proofs were `unproven_release` again, also after another restart, with two honest holders connected.

**Cause.** The manifest counted the files as reviewed, and recorded no revision. The check of a file compares no certificates.
