# F876: one damaged record stops a removed firm's copy

**Found by** a model-run tester of [F773's fix](bug-F773-backup-of-a-removed-firm.md), on five real nodes.

**How it showed.** One bit of one record was flipped in the removed firm's `data_dir`. Its node served the 20 other bulletins, but wrote no file from that period on.
Only `restore_without` ended the restore, which lost 12 of the 20. Without the flip, none was lost.

**Cause.** The copy waited for a repair, which a node without peers never gets.

**Fix.** There a damaged link counts as one that no peer supplies, so the pass of [F875](bug-F875-new-archive-of-a-removed-firm.md) writes files around it.
The members then give up the missing file, and set `restore_without`, as their statuses say. The same run kept all 20.

The first version failed under concurrent publishes: a file cannot be written if the damaged link certifies one of its links, and 165 intact links before it stayed without a file. The pass now halves such a file.
Four runs with three damaged records then lost 3 to 5 of 960 bulletins.
The links that only the damaged one certifies remain lost, as in [K255](bug-K255-run-that-ends-in-a-lost-file.md).

**Cost.** None for an intact `data_dir`. Otherwise a few more small files, and an attempt each second.

**Test.** `TestCopyAllLinksContinuesAfterADamagedLink`.
