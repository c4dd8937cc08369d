# F185: the steps to move a node omitted `archive_dir`

**Found by** a model-run tester, by reading.

**How it would show.** With `local_retention`, a copied `data_dir` lacks the moved bulletins. On the new host their reads get 503, and the node does not fetch them,
since it takes the missing subdirectory for an unmounted volume. The steps also omitted the unit's drop-in file, without which `archive_dir` is read-only.

**Cause.** The section was older than retention.

**Fix.** Step 2 of "Move a node" names both, and links to the way to have the peers fill the directory.

**Test.** None: only the text has changed.

**Cost.** None.

**Checked later** on four processes, one run each. A moved node served all 240 bulletins, with a copied `archive_dir` and with empty subdirectories. Without that step it served none.
