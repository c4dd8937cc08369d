# F660: a given-up archive file fails the proof of every period

Found by a tester, on real processes.

**How it showed.** A member without a `data_dir` gave up a missing archive file by an empty one, as the runbook says.
From then on, `verify --require-complete` of its `archive_dir` exited with 1 for every period, also for one after the restore. Without the empty file it passed.

**Cause.** The file is in an earlier store's directory, to which no node writes, so nothing supersedes it. `verify` reads the manifest of every file in a directory, and reported this one as altered.

**Fix.** The listing of a directory omits empty files, for `verify` and `renew`. That proves nothing more: a period that needs the file's bulletins fails with their sequences, as if it were absent.
An empty file that the auditor names is still invalid.

**Not changed.** A file of an earlier store that is damaged and not empty stays too, after the node has written its links again. `verify` names it if it reads it, and the auditor can leave it out.

**Test.** `TestArchiveDirectoryProvesAPeriodWithoutANode` has an empty file beside the period, and empties the needed ones.
