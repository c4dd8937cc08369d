# F875: a removed firm's new archive lacks the bulletins of its earlier one

**Found by** a model-run tester of [F773's fix](bug-F773-backup-of-a-removed-firm.md), on five real nodes.

**How it showed.** The removed firm had had an archive, and still had every bulletin in `data_dir`. It started with a new `archive_dir`, as the runbook allows, wrote no file, and reported no problem with it.
The restore went on waiting, and its only other step, `restore_without`, lost all 20 bulletins. With the earlier archive in place, none was lost.

**Cause.** `CopyAllLinks` started at the manifest's count of copied links. A member's scrub fills the gaps below that count, but an idle node has none.

**Fix.** After its copies, it fills the gaps among all links. A link that only the earlier archive has gives `archive_unavailable`. The same run then lost none.

**Cost.** One listing of the archive at each start of a removed firm's node, and one each second while a link is missing.

**Test.** `TestCopyAllLinksFillsANewDirectory`.
