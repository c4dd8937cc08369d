# F404, F406, F407, F461, F463: an adoption ends without a result

**Found by** a model-run check. The first three lost bulletins for good, and the last two hung.

**Rule.** A restored member lists no final loss, and starts no engine, while a file is neither stored, nor wrong, nor given up. Its status names the file.

| Label | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| F404 | A full `data_dir`, or a bucket that failed for 1 s, lost the rest of the archive. | `AdoptFiles` reported a failed writer as the end of the files. The import held retention's mutex throughout. | It returns the failure. An import takes one file in each call, and requests a cut, so retention removes old links in between. |
| F404 | With a damaged first file, the import filled the disk for good. | Retention waited for the hole's declaration, which waits for the import. | On a full disk, a restored store writes the hole's `.lost` file early. That counts as damaged until it is declared or fetched. |
| F406 | After a rotation of a third of the keys, the group lost what all four archives had. | A proof needed `f+1` peers that had stored the link, and none could store it first. | The import waits, and meanwhile answers proof queries from its files. |
| F407 | Files of an epoch after the backups were ignored. | Only the node's own epochs were listed. | It adopts their rosters, with the addresses that it knows. It waits if a member has none. |
| F461 | A group of one hung. | It waited for a quorum, which only an engine reports without peers. | One member is its own quorum. |
| F463 | A tombstone hid the empty object that gives up a file, and had no effect on a checkpoint. | Only listings knew tombstones. | A read of a gap looks for such an object, and the checkpoint's path for its tombstone. The status reports a failed checkpoint. |

**Options.**

- F406: answering from any file could prove a discarded branch, which all archives have. A member offers only the links that its trace would take if it needed no proof.
- F406: importing the proven part first would cross the unproven links as a hole, which no file fills later.
- F406: a member's own file does not count among the `f+1`, as before for its store.
- F463: listing an empty object despite its tombstone would also list each superseded reference and loss file, and supersede it again and again.

**Cost.** No format or message changes. A proof now relies on the archive of one honest member, as it did on its backup. Files that at most `f` other members have, forged ones too, hold up the restore until an operator acts.
The member traces its files twice in each attempt, for at most half of the time. After a full disk an import traces the remaining files again.

**Tests.** `TestAdoptionFailsUntilTheWriterHasRecovered`, `TestRetentionRemovesLinksDuringAnImport`, `TestFullDiskMovesTheLinksAboveAnUndeclaredHole`,
`TestRestoredGroupKeepsFilesOfRetiredKeysThatEnoughMembersHave`, those of `node/archived_epochs_test.go`, `TestRetentionInABucket/empty`, `TestUnreadableCheckpointIsReplacedOnlyAfterItsTombstone`.
`TestRestoredGroupTakesNoArchiveThatRetiredKeysHaveSigned` and `TestRetiredEpochKeepsASenderThatTheMissingFileLacks` demanded a silent loss. They now require the wait and the report, remove the named files, and make their earlier checks.
