# F665: a member claims the links of a missing archive file, so a recovery leaves their hole undeclared

Found by a tester, on real processes without a liar: in 1 of 32 random restores with damaged archives, and in 3 of 4 repeats of another one's seed.

**How it showed.** Every copy of one archive file was damaged, except that one member's was missing. Its operator gave that up by an empty file. The group recovered 8 s later, and declared no loss.
All nodes then answered 503 for those bulletins, and the fault margin stayed at -1. Only a second restore ends that. The runbook says that the nodes wait for such a file.

**Cause.** A missing file, or one that has changed within 10 s, is no damage. So the member's list of missing links lacked its links, which the peers take as a claim to have them.
The pass of [F459](bug-F459-unread-damage-is-not-declared.md) stopped at such a file and counted as complete, so the list was final. The members whose `data_dir` had the heads were a quorum.

**Fix.** That pass is incomplete until the file is restored or given up, and is repeated. Until then the member lists every link as missing, provisionally.
The recovery therefore waits only if all other members lack some link too.

The pass still omits links that wait for a migration's check, or that are moved while `archive_dir` is not set. No file ends either wait.

**Cost.** A waiting member reads its local links again after each pause of a second, on one processor. The limit of a minute holds for each pass, so a file that no pass reaches is not awaited.

**Test.** `TestCheckOfLinksIsIncompleteUntilAMissingFileIsGivenUp`.
