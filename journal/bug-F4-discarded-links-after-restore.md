# F4: archive files of discarded links replaced confirmed ones

**Found by** an independent model-run check, on unchanged processes.

**How it showed.** All members restored `data_dir`, and one kept its `archive_dir`. The group delivered new bulletins at the old heights. That member took the
leftover files for their copies, deleted the local ones, and served the discarded bodies. Cursors of the discarded history were accepted too.

**Cause.** Files and cursors identified a link by sender and height. That holds only while the group never goes back.

**Fix.** Before a file is adopted, and again before the local links are deleted, each link's digest is compared with the local one. Afterwards only the row is
left, so reads and refills compare its sequences and its stamp in nanoseconds: a discarded link was certified before the restore, and its successor after it.

Each process salts the history hash of the links that it appends, and the manifest lists the salts. A restored directory continues with another salt, so it
refuses every cursor beyond its backup. Links of formats 3 and 4 have the salt 0, so their cursors stay valid.

**Options.** A digest in each row needs a migration of all rows. A digest in the history hash cannot be computed for a link whose record and row are both lost,
so one such link would invalidate all later cursors, and a rebuild could not check a guessed order. Mixing only the last link into the cursor misses a
difference before it.

**Tests.** `TestRestoredGroupKeepsItsNewLinks` (also with equal stamps) and `TestFileOfDiscardedLinksIsNotServedAfterRemoval` in `internal/store` fail without
the fix. `TestCursorsOfFormat4SurviveNewLinksAndRebuild` covers the upgrade.

**Cost.** Data directory format 5, with 16 bytes in the manifest for each start that delivered a link. A restored node refuses a newer cursor even if it
delivers in the same order again. A check of a file also reads the local links. A snapshot that includes the memory of the process keeps its salt.
