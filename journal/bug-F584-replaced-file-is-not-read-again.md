# F584: a restore ignores the replacement of a damaged archive file

Found by a model-run check, on real processes.

**How it showed.** A restored node logs that it does not use a damaged archive file, while the group awaits another member. The operator replaces the file by an intact copy.
The last member starts 15 s later, and the group declares that file's bulletins lost. A restart of the node after the replacement keeps them.

**Cause.** A process remembered its verdicts although the files can change: a search by link, and an import by name. The first fix watched the change times for the search alone.
That missed a bucket, a copy under another name, and the newest file, which leaves no hole to search for.

**Fix.** One rule: an import or a search holds only for the `fileInventory` that it has read. That is the listing, with the size and the change time of each file that was wrong.
One comparison replaces three: the import's test for new names, the search's change times, and F580's second listing at the end of a search.

- A search is final only after a call that has compared the inventory, and has found nothing to do.
- The open epoch imports only while it has no engine. So a member with lost votes compares each second and before each final list of missing links, and restarts its engine after a change.
  A later epoch that has become readable counts as a change. The comparison each second stops while enough intact peers vote, since they have the links.
- An object of a bucket now has its `LastModified` as its time.

F582 and F590 to F592 stay as they are. They decide which files count as wrong or missing in one view, and not whether that view is current.

| Option | Why not |
| --- | --- |
| A `stat` of every file | One request for each object of a bucket, each second. A file that was valid has no more links to give. |
| Verify each invalid file again | It reads whole files in each round. |
| The object's ETag | After damage at rest, the intact copy has the same one. |
| Compare only before the list of missing links | That list does not delay a recovery that has no hole. The peers take the heads from the answers to their rejoin. |

**Cost.** A listing of the epoch each second while a restored member waits, and in each round of the repair loop while no peer supplies its damage. One `stat` for each invalid file. No format or message changes.

**Limits.** A replacement races with a recovery that no longer waits for anything, so the runbook starts the last member after it. An object that is replaced between its failed read and the `stat` that follows is not noticed.

**Tests.** `TestRestoredGroupUsesTheReplacementOfADamagedNewestFile`, `TestRestoreUsesTheReplacementOfADamagedFile` and `TestRestoreUsesTheReplacementOfADamagedNewestFile`.
`TestSearchDoesNotEndWithoutAFileThatHasReturned` now accepts a first call that reports a search, which is no final result, and still requires all links from the second.
