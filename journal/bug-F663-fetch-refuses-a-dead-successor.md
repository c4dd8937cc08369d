# F663: `roster fetch` does not replace a successor that the group can no longer adopt

Found by a tester, on real processes, in all 8 restores in which a firm had installed a successor as its `roster_file` for a change of its key.

**How it showed.** Step 4 of the restore exited with 1 and `two successors`, and left the file without the recovery. The node's own warning asks for that command too.
By reading, an upgrade or a rival successor has the same effect.

**Cause.** A node drops such a successor when it merges its files. The command dropped only epochs with a closing that a recovery had rolled back.

**Fix.** If the two files have different successors, the command drops those without a closing. It first replaces their unreviewed addresses, as before. Two successors that both have a closing are still refused.

**Test.** `TestFetchReplacesOnlyAnUnadoptedSuccessorByItsRival`.
