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

**Cost.** A restored node waits for its operator even if a peer has the links of the gap in the open epoch. No name shows that the newest file is missing, or the first one after omitted links.

**Tests.** `TestImportWaitsForAMissingFile`, `TestImportPassesAnEmptyFileWithTheReportedName`, `TestEmptyFileGivesUpNoLinkOfAnotherFile`.
The tests that removed a file and demanded a hole now replace it by an empty one, with the same checks.
