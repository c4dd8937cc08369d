# F822: a restore ignores an archive that was copied into a subdirectory

**Found by** a model-run tester, on four real nodes. It is [F411](bug-F411-nested-backup.md) for `archive_dir`.

**How it showed.** One member had an archive, and none a backup of `data_dir`. Its operator ran `quorate archive init` on the new volume, and then `cp -a /backup/archive /mnt/archive/quorate`, which made a subdirectory.
The group recovered without a problem in the status, and answered 410 for all 16 bulletins. With the files in the right directory it kept them all. A backup of `data_dir` with moved links already caused a wait.

**Cause.** A marked root without `epoch-*` directories looks like a new archive.

**Fix.** Where an import waits for a missing file, it also waits while a subdirectory, up to four levels deep, has an archive file of this group. The status names it.

| Option | Why not |
| --- | --- |
| Import the nested files | Reads and references know only the directories of the root, and the operator may have moved them there to undo a change. |
| Require the marker in the subdirectory | A move of the contents takes the marker first, and archives of earlier releases have none. |
| Search a bucket, or names such as `.snapshot` | The operator may be unable to move those, so nothing would end the wait. |

**Cost.** A few listings for each import. A restore waits until a deliberate copy inside `archive_dir` is moved out.

**Tests.** `TestImportWaitsForAnArchiveInASubdirectory` and `TestImportIgnoresSnapshotsOfTheArchive`.

## A bucket, and deeper levels

**How it showed.** A second tester restored the only archive below a bucket's prefix, and six levels deep. Four real nodes declared all 8 bulletins lost in each case.

**Fix.** The search is breadth first, at any depth and in a bucket. The empty file `SUBDIRECTORY.superseded` hides a subdirectory, so a step ends each wait without a move. Both cases then lost none.
It also ends the wait of a member whose `archive_dir` contains that of another running node, which the first fix had told to move out.

**Limit.** Below the fourth level, and in a bucket, the search ends after 256 entries: a symbolic link or a shared bucket could otherwise make each import read a huge tree.
A backup behind that many other entries, or in a directory such as `.restore` or `_backup`, is still ignored.

**Cost.** In a bucket, about three listings for each directory of the epoch, and one for the prefix, in each check of an import.

**Test.** `TestImportWaitsForAnArchiveBelowThePrefixOfABucket`. [F877](bug-F877-unreadable-nested-archive.md) has two more cases.

## Still open

`TestImportWaitsForANestedArchiveThatTheSearchOmits` is marked as expected to fail. It covers `_backup`, `.restore`, and a backup five levels deep beside 256 empty directories.
