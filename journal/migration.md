# The migration of formats 3 to 5

**Problem.** Two releases left indexes that look intact and are not. The second could derive rows from the archive files of a discarded branch (F312), and neither it nor the first indexed opening entries by time (F94).
The third release converted their manifests, and kept those indexes.

**Which links.** Format 5 gave each process's links a salt, so the links before the first salt are exactly those of formats 3 and 4. A store that the third release created needs no work.
A local link was chained to its predecessor when it was committed, and its checksum depends on its offset and on the store's secret. Only a moved link can have been replaced by another branch's.

**Design.** The manifest has the remaining spans, and each log checkpoint stores the progress.

1. Opening entries are added to the time index from the rows alone. Until then their search reads the rows, so nothing is refused.
2. The moved links are read once, newest first. Each must have the digest that its sender's head or next link names, and must match its row. Reads that depend on an unchecked row are refused.
3. At the first contradiction, that row and all before it become lost rows with their order and cursors. The ordinary rebuild completes them from proven ancestors, and retention fetches what no file has.

| Option | Why not |
| --- | --- |
| Rebuild every index | It reads `archive_dir` twice, and one lost file then makes all earlier links unreadable. |
| Check in the background, and serve meanwhile | A node answers wrongly until the check ends. |
| Discard only the contradicted row | If no file has the right link, nothing shows where the branch begins. |
| Refuse for good below a link that no peer has | A correct store would lose everything before one lost file. |

**A wrong guess.** Retention kept running during the check. It compared the files with the wrong rows, and moved the right ones to `superseded/`. It now moves and reviews no file of unchecked links.

**Cost.** 10,001 links with 104 MB of bodies took 0.32 to 0.41 s from the page cache: three runs on a busy AMD EPYC. Publishes with an id, and searches from the start, are refused for that time, and for as long as `archive_dir` is unavailable.

**Limit.** No digest reaches below an unreadable link. For a moved one, the check waits until no peer has supplied it, and then until the peers [prove the next one](bug-K32-fetched-links-of-leaked-keys.md).
The row of an unread link gets a mark, so that a file which returns is checked before it is served.

**Tests.** `internal/store/migration_test.go`, with a crash before each sync, a full disk at every third write, and an unmounted `archive_dir`. `acceptance/upgrade_epochs_test.go` runs on files of the second and third release.
