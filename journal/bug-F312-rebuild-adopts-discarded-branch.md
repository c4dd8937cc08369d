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

**Cost.** Each scan of such a rebuild reads the links above the first damaged row once more, and holds 8 bytes for each moved one. The time was not measured.
While a link is unreadable and no peer supplies it, its sender's earlier moved links with damaged rows are refused too, and reads of them repeat the rebuild. They were served before.
Rows that an earlier release has derived from a stale file look intact, and are not checked again.
