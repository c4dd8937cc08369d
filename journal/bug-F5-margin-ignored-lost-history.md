# F5: the fault margin ignored lost history

**Found by** an independent model-run check, on unchanged processes.

**How it showed.** Members replaced the disk of `archive_dir`, or lost a segment, one after another and each at a margin of 1. In the end no node had a saved
bulletin.

**Cause.** Only the fetch after a checkpoint counted.

**Fix.** A member serves only if every store is known to hold every link: nothing skipped, damaged or unindexed, no rebuild due, and, if links were moved, a
complete listing of `archive_dir` since the start and since the last missing or unreadable file. Otherwise it reports `history_incomplete`.

**Options.** Counting every `archive_unavailable` would count a full `archive_dir`, which loses nothing. Listing one group of files a second, as before, would
leave a restarted node uncounted for as many seconds as it has groups, so the first listing covers all.

**Tests.** `TestStoreLacksLinksUntilItsFilesAreRestored` in `internal/store`.

**Cost.** The margin stays lower for the whole repair. Peers have two more states.
