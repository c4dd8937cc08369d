# F522, F523: a missing archive file is given up, or cannot be named

**Found by** a model-run check.

- F522: a file that was newer than every backup was absent for seconds. The group declared its 6 records lost.
- F523: the group waited for a file whose reported name had no end, so no empty file could give it up. With a guessed end, it declared 18 records of intact files lost.

**Cause.** The import accounted only for listed files. `DescribeFile` omitted the end of a gap, and `FindUnreadableEnd` ignored the files that overlap an unreadable one.

**Fix.** An import starts only if the files of all stores leave no gap above the link count. The links that a store has omitted by `fetch_history = false` are no gap.
A gap is reported as `*_FIRST-END.export`, which is also a valid name. The hole of an unreadable file ends at the next file.

| Option | Verdict |
| --- | --- |
| Cross the gap, and delay only the recovery | The file may have a sender's last links, which leave no hole. A running engine also prevents a later import. |
| Require each directory to be contiguous | It waits although another store's files have the links. |

**Cost.** A restored node waits for its operator even if a peer has the links of the gap in the open epoch.

**Tests.** `TestImportWaitsForAMissingFile`, `TestImportPassesAnEmptyFileWithTheReportedName`, `TestEmptyFileGivesUpNoLinkOfAnotherFile`.
The tests that removed a file and demanded a hole now replace it by an empty one, with the same checks.

## Files that leave no gap

The first fix still gave up the newest file, the first after omitted links, those of an `-own` directory, the only one of a later epoch, and a damaged link whose row and file were both missing.

**Rule.** An index or a reference with a file's name proves that the file has existed. Each release with an archive has written `.index/NAME.idx` after the file, and removed it when it superseded the file.
So an `Inventory` expects the ordinals of each directory up to its last *named* file. It replaces the case that moved an omitting store's first file to ordinal 0, which had also hidden the gaps of other directories.
A link without a row needs a named file, since the store may have crossed it as a hole.

| Option | Verdict |
| --- | --- |
| A new record of the newest file | It helps no existing archive, and a write-once bucket needs one object for each file anyway. The index is that object. |
| The end of the peers' archives | Their files have other bounds and another order, and members archive at different speeds. A longer one has the links itself, and a claim without links is a liar's way to stop the restore. |
| Indexes of references | Not counted: an import leaves one for each file that it reads, also of a directory with other ordinals. |

**Cost.** One more sync of a directory for each file. A restore also waits for a missing newest file that a peer has, and for one that only a tombstone hides. An empty file ends either wait.

**Limit.** If the index is absent too, no node can tell these runs apart. In one, the group delivered a period, the node archived it, and the file and its index were lost, alone or with their directory.
In the other, the group was idle and lost its disks before that period. The second must recover without an operator. Any further record moves the limit to the loss of that record.

**Tests.** `missing_named_file_test.go`, `TestSearchWaitsForAMissingFile`, `TestRestoredGroupWaitsForTheMissingNewestFileOfAnEpoch`. Two set-ups that model an archive before its last file now remove the index too.
