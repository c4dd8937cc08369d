# F403: retention supersedes the only complete file before the import

**Found by** a model-run check. A backup ended inside a period. Retention wrote that period's file again up to the backup's last link, and moved the longer one aside. The group declared 12 of 20 records lost.
That happened after a late mount, or with no fault if the epoch was closed.

**Cause.** A file that reached above the store counted as one of a discarded branch.

**Fix.** One guard in `Directory.supersedeFile` keeps such a file while the store can grow. Until an import has ended, it also keeps a lower file with a sequence above the heads.
It covers a backup of the archive that has both a short and a long file. A finished store checks the kept files once more.

| Option | Verdict |
| --- | --- |
| Pause retention during the adoption | It misses closed epochs and older stores, and the import needs retention (F404). |
| Copy nothing while a longer file exists | A full disk could neither grow nor copy. |
| Compare the sequences at all times | My first version. A discarded file stayed for the whole epoch, and `TestStaleFilesOfABackupDoNotHideTheCorrectOnes` failed in 1 of 12 runs. |

**Cost.** A discarded file stays until the store has passed it, or its epoch has ended.

**Tests.** `TestRetentionKeepsAFileThatReachesAboveARestoredStore`, `TestRetentionKeepsALowerFileWithUpperLinksUntilTheImport`.
`requireRepairWithoutPeers` demanded that the long file go in an open epoch. It now makes the same checks, and compares the files after the epoch's end.
