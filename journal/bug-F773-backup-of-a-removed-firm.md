# F773: a restore declares lost what only a removed firm has

Found by a model-run check of [the copies of the rosters](bug-K319-restore-undoes-a-roster-change.md), on five real nodes without a liar.

**How it showed.** The group removed a firm, and was then restored. Only that firm had a backup, and its node ran and served the bulletins. The other four recovered without a wait, and answered 410 for all five.

**Cause.** A recovery waited for the members of the last roster, and took their denials for those of all holders. A removed key gets no peer connection.
An idle node also ran no retention, so the firm's last period never reached its archive, and no step took its `data_dir`.

**Fix.** A voter prepares no recovery that loses bulletins of an epoch that a removed firm can have, unless `restore_without` names that firm. The status names it, and both steps.
The node of a removed firm writes all its links to `archive_dir`, from which the members import them as any other file.

The rule only withholds a vote, so it keeps each property of the model, which has no removals. No liar can start the wait: it needs links that every awaited member lacks, and which the recovery would otherwise declare lost.
A loss in the open epoch, or a restore without a loss, waits for nothing new. The first version also waited for a lost opening entry, which has no bulletin: the firm had restarted after its backup.

| Option | Why not |
| --- | --- |
| Ask former members | That needs connections for keys outside the roster, so a change of the peer protocol. A firm that was removed for lying could also block the restore. |
| Omit a copy that removes a member | That is K319 again. |
| Set `IsSearching`, which the fourth release obeys too | One member's own list would then block the group, although a peer has those links. |
| Serve a declared loss when its proof appears | Cursors, ids and exports depend on the gap, and a stream that has passed it would silently lack the bulletin. |
| Run all of retention at the idle node | It has no trusted time to end a period, and no peer for the review of release times. |

**Measured.** Five real nodes, 5,020 bulletins that only the removed firm's `data_dir` had, and 20 of them read at each member:

| Members that run the fourth release | Step | Result |
| --- | --- | --- |
| None, before the fix | None | No wait, and 410 for all. |
| 0, 1 or 2 of 4 | Copy the archive | All are served. |
| 0 or 2 of 4 | `restore_without` | The group recovers, with 410. |
| 3 of 4 | None | No wait, and 410 for all, as under that release alone. |

**Cost.** Such a restore needs one more step of the operators. A removed firm's files can have a later release time than a review would have found.

**Tests.** `TestRestoreKeepsABulletinThatOnlyARemovedFirmHas` was marked, and expected a fetch without an operator. It now demands the wait, follows the status, and reads at all four members.
`TestRestoreWithoutGivesUpWhatOnlyARemovedFirmHas`, `TestFormerHoldersAreTheRemovedMembersSinceTheFirstLoss`, `TestCopyAllLinksAwaitsNoReviewAndRemovesNoLink`.

**Review of the rewritten test,** by a model-run tester who did not write the fix. The marked test demanded a fetch without an operator, which no page promises, so replacing it was right.
The new one was stricter in the wait, the status and the three further readers. It was weaker in three points, and each is now restored:

| The marked test | The rewritten test | Now |
| --- | --- | --- |
| Failed at the first answer other than 200. | Polled for 200, so a passing 410 went unnoticed. | Only 503 may precede the answer. |
| Checked that the removed firm still serves the record. | Did not. | Checked during the wait. |
| Gave that firm only a `data_dir`. | Gave it an archive from the start. | `TestRestoreKeepsABulletinThatOnlyTheDataDirectoryOfARemovedFirmHas` covers the first. |

The same tester found [F875](bug-F875-new-archive-of-a-removed-firm.md) and [F876](bug-F876-damage-stops-the-final-copy.md).
