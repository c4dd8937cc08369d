# F312: a rebuild of damaged rows adopts a discarded branch from a stale archive file

**Found** by a model-run tester.

**How it showed.** 4 members with `local_retention` restored backups that lacked 30 bulletins, and reused their sequences. One member's `archive_dir` then got its earlier files back,
and its rows were zeroed. It answered 200 with 11 to 21 discarded bulletins, also after a restart, and moved the correct files to `superseded/`. One zeroed sector gave 5 to 7.
With the fix it serves all 54 bulletins correctly in both cases.

**Cause.** Only a complete row tells the links of two branches apart. For a damaged or lost row, the rebuild took the first file with that ordinal, sender and height, and derived the row from it.

**Fix.** At the first such row, `traceAncestry` follows each sender's predecessor digests backward, from its lowest local link or its head, and from each complete row. Only a link on that path
completes a row. Any other supplies at most the delivery order: its row stays lost, so reads fail. A link with the expected height and another digest is remembered until the process ends,
so that retention replaces its file from the peers if no correct one exists. The next rebuild then continues below it.

**Test.** `internal/store/ancestry_test.go`. Without the fix, all four cases of `TestRebuildIgnoresTheLinksOfADiscardedBranch` return a wrong record.
The two with only stale files also fail without the change of `checkCopy` or of `indexSurvivor` alone, and `TestReadOfAnUnprovenLinkStartsNoRebuildBeforeTheRepair` without that of `reportLostRow`.

**Cost.** Each scan of such a rebuild reads the links above the first damaged row once more, and holds 8 bytes for each moved one. The time was not measured.
While a link is unreadable and no peer supplies it, its sender's earlier moved links with damaged rows are refused too, and reads of them repeat the rebuild. They were served before.

## Rows that the second release has derived

Those rows look intact, and are not checked again (`TestRowsThatAnEarlierReleaseDerivedFromADiscardedBranchAreNotServed`). The first release has no `archive_dir`, and cannot leave any.
The same script ran on the second release, and all members were then upgraded:

| Before the upgrade | Wrong records of 54 after it |
| --- | --- |
| Stale files, zeroed rows | 3 in each of 2 runs |
| Stale files, a zeroed index run | 3 |
| Stale files, no damage | 0 |
| No stale file, zeroed rows | 0 |

The node is ready, and answers 200 with them in reads and searches, and for their proofs. Only a full export fails.
Deleting its `rows-*` files made it serve all 54 correctly within 5 s in those three runs.

In one more run with a zeroed index run, the second release served 18 discarded bulletins even before the damage, since it had kept a stale file with the bounds of a new one. The upgraded node served them too.
Without its rows it answered 503, and its peers reported an incomplete history. So the second release had probably deleted the correct links at every member. Their disks were not examined.

| Attempt | Result |
| --- | --- |
| Treat a row with the offset 1, which only a rebuild writes, as damaged | It corrected the node with zeroed rows. But the second release also overwrote intact rows and kept their offsets, so 17 wrong records stayed after a zeroed index run. And a correct store with rebuilt rows, one lost file and no peer then served no bulletin, where it otherwise serves 98%. Not kept. |
| Rebuild all rows at the upgrade | Not built. It has that refusal for every store, and reads all of `archive_dir` twice before it serves. |
| Trace the ancestry once in the background, and discard only contradicted rows | Not built. It needs a new field in the manifest, and the node answers wrongly until the trace ends. It is the remaining option. |

## Later

[The migration](migration.md) now checks those rows. Below an unreadable link it takes the digest [from the peers](bug-K32-fetched-links-of-leaked-keys.md) (`TestDiscardedBranchBelowALinkThatNoPeerHasIsNotServed`).
A peer answers from its unchecked rows too, or members that have lost the same file would wait for each other. One with wrong rows therefore counts among the `f`.

The unread links themselves kept wrong rows, and a stale file that returned later was served. Their rows now have a mark that resumes the check. A rebuild still trusted a marked row,
and proved its stale ancestors with it, which the test showed in one of three runs.

If at most `f` peers have the links below the gap, the refusal lasts until the file returns. In one run those links are genuine. In another they are of a discarded branch, and the peers that have them are faulty.
The node's disk and all replies are equal in both.

An attempt at that refusal (K318) took the link that matches its row if no digest is known. Its marked test passed, and so did `TestDiscardedBranchBelowALinkThatNoPeerHasIsNotServed`, because each branch had one file.
With two files for each, that test shows a discarded link. The attempt was not kept, and the test has kept the second file.
