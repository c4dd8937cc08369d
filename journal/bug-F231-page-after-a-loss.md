# F231: the page's list never loads after the group has lost a bulletin

**Found by** a model-run tester of the page. A restore had lost one sender's last bulletin. At ready nodes, Newest stayed empty with "Retrying", although 300 newer bulletins existed.

**Cause.** The fix of [F61](bug-F61-page-freezes-or-stays-empty.md) accepted `not_stored` only from a node that had skipped bulletins.

**Fix.** A lost bulletin ends its sender's range too. Lower sequences may exist and belong in the list, so the notice stays until 100 newer bulletins have replaced all rows.
Reading past the loss could take one request for each lost sequence.

**Test.** `TestFeedLoadsAfterTheGroupHasLostABulletin`, in the browser. **Cost.** None.
