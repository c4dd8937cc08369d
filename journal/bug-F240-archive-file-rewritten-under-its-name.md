# F240: an archive file is rewritten under its old name, so a backup of new files lacks it

**Found by** a model-run tester. A member restored an older `data_dir`, fetched a period in another delivery order, and wrote its file again. Its next backup of new files skipped that name.
When the group then restored, the member refused the file of its backup. 3 to 78 of about 400 confirmed bulletins got 503, and no node became ready.

**Cause.** A name had only the first link's second, the span, and a revision that only the review of release times raised.

**The same mistake elsewhere.** A repair took the name of the damaged file, which a backup may have copied. So did a file that refilled an emptied directory.
The names in `superseded/` ended in the number of its entries, which repeats after a restore or a deletion.

**Fix.** Each written or superseded file gets 64 random bits in its name. A restored backup can thus have several files of one span. The node already moved aside those with other links than its rows,
and damaged ones. Of several intact ones with the same revision it now keeps one, and reviews its release times, since another may have had earlier ones.
The manifest's checksum of revisions omits the random part, so a repair does not change it, and existing manifests stay valid.

**Rejected.** A higher revision needs a record of the earlier names, and a restore can revert both the directory and the manifest. A digest of the content would give a repair the name of the damaged copy.

**Tests.** `file_names_test.go` in `internal/store`: two delivery orders with a kept and an emptied directory, repairs, and two intact files of one span. All fail without the fix.
With four processes, the tester's case failed before the fix and passed after it. It also passed with files from before the fix, once with a kept directory and twice with an emptied one.

**Cost.** A backup keeps one more copy of each file that is written again, also with the same content. After its restore, the node reads one file of each such span at its start, and reviews it.
A backup that has already skipped a file needs one copy of the changed files.
