# F520, F521: a recovery gives up links that `archive_dir` has

**Found by** a model-run check. The group answered 410 for records that the files of one member proved.

**Cause.** A member's list of missing links became final before all its files were consulted.

- F520: a damaged link was repaired only from peers, and the import takes only links above the heads. Neither used the member's own period file, or a file of an earlier store.
- F521: with `fetch_history = false`, a node never adopted the files of its skipped links.

**Fix.** `Store.RepairFromFiles` looks for each damaged link in all files of the epoch, by ordinal and then by sequence. It takes a verified link only if a row, a successor or the head proves it.
It runs when the peers have failed, before a head is lowered, and before the list is final. An unreadable file makes the node wait.
Before a recovery, the setting no longer prevents the adoption. The node creates the sorted older store only if an earlier store has files below its base.

| Option | Verdict |
| --- | --- |
| Read the own period file when a record is damaged | It misses earlier stores, whose order differs. |
| Refer to the earlier store's file | It fits only at equal ordinals. |
| No start from a checkpoint after a restore | It misses a backup that has already skipped the links. |

**Cost.** Each new hole that no peer fills costs a listing, and up to one read of every manifest. After a recovery, a node with `fetch_history = false` stores the skipped links that its files have.

**Tests.** `TestRestoredGroupTakesDamagedLinksFromAnArchive`, `TestDamagedLocalLinksAreRepairedFromTheirPeriodFiles`, `TestDamagedPeriodFileIsRepairedFromFilesInAnotherOrder`,
`TestSearchTakesNoLinkOfAnotherBranchAndWaitsForTheArchive`, `TestStoreThatOmitsOlderLinksAdoptsThemBeforeARecovery`.
