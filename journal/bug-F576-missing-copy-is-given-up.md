# F576: a restore gives up a damaged link whose archive file is missing

**Found by** a model-run check of the fixes of [F520](bug-F520-F521-archive-copies-are-ignored.md) and [F522](bug-F522-F523-missing-archive-file.md), which were incomplete.

**How it showed.** One record was damaged in the only backup, and the archive file with its copy was absent for 20 s, between two others. The group declared the bulletin lost, with a directory and with a bucket.

**Cause.** The import checks the continuity of the files only above the backup's link count. The search for damaged links took the listed files for all.

**Fix.** The search fails with the name of the gap while no file covers the ordinal of a link that it has not found. The file's return or an empty file of that name ends the wait.
Checking all ordinals was the other option. It would wait for skipped links and crossed holes, which no file has had.

**Cost.** One more listing for each search that leaves a link unfound. The node repeats the search while the file is missing and no peer supplies the link.

**Limits.** A link whose row is lost too looks like a crossed hole, so it causes a wait only if an index names its file. The reported name starts at the damaged link, which may be inside the missing file.

**Test.** `TestSearchWaitsForAMissingFile`.
