# F590, F591, F592: a restore gives up a missing archive file that its index names

Found by a model-run check of [F522's fix](bug-F522-F523-missing-archive-file.md), on real processes. In each case the file was absent at the start of a restore, and the group declared five or six of its bulletins lost.

| Label | The archive | Cause |
| --- | --- | --- |
| F590 | It also has the files of an undone epoch, whose number a recovery has taken. | An `Inventory` joined all directories with that number, so those files filled the gap. |
| F591 | The member has `fetch_history = false`, and every file of its skipped links is absent. | The store that checks for gaps was created only for a present file. |
| F592 | The missing file is the repair of a damaged one in an earlier store's directory. | The damaged file filled the gap. |

**Fix.** An `Inventory` omits a directory whose rosters are of another branch. Another directory's file replaces a named, absent one only if it verifies, or if an operator has emptied it.
A store that omits its skipped links checks the named files before it decides that none has them.

| Option | Why not |
| --- | --- |
| Wait for each file that its own directory lacks | A node that has refilled an earlier store's lost files from its peers would wait in every restore. |
| Verify every file that fills a gap | The files of skipped links always fill one, so each check would read the whole history. |
| Only verify the substitutes, for F590 too | A backup without `.index/` names no absent file. A gap in the undone epoch would also cause a needless wait. |

**Cost.** Each check reads the rosters of one file in each other directory of a later epoch. It verifies files only at the ordinals of an absent one.

**Limits.** By reading: if the index is absent too, another store's damaged file still fills the gap. An intact substitute in another delivery order can lack a link that the absent file has.

**Tests.** `TestFilesOfAnUndoneEpochHideNoMissingFile`, `TestStoreThatOmitsOlderLinksWaitsWhileAllTheirFilesAreMissing`, `TestOnlyAnIntactFileStandsForAMissingOneOfAnotherStore`.
