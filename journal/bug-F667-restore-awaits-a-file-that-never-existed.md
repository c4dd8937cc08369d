# F667: a restore waits for an archive file that has never existed

**Open after a restart.** Found by a tester, once on real processes without a liar. A test of the store repeats it.

**How it showed.** A member without a backup started from a checkpoint during a restore of the group, and archived the later links. The group had a hole, so its recovery needed that member's final list.
The member's log said that `*_000000000000-000000000024.export` is missing, and all nodes stayed at `epoch_closing` for the 75 s of the run. Those were the links that it had skipped.
Its status showed another error of the archive, so only the log had the name.

**Cause.** An `Inventory` expects a directory's files from ordinal 0, unless it has a sibling `-older-own`. A store that fetches its skipped links does so only once it is live, so it has no file for them yet.

**Way out.** By reading, the runbook's empty file ends the wait, and gives up nothing that a peer has.

| Option | Verdict |
| --- | --- |
| Start the extent at the first file if the older store is incomplete | A restored `data_dir` can be older than its archive. The lost files of the skipped links would then be given up unnoticed, as in F522. |
| Omit the parent's extent if this process has started it from the checkpoint | Sound, since the store was empty. This is the fix. The wait returns after a restart, which `restore_without` needs. |
| Record in the store that no restore has followed its start from the checkpoint | A backup has that record too, and `ORIGIN` says "restored" until the recovery, so no start can tell whether another restore has followed. |

**Cost.** None. The files that the older store has written are still expected, by their names.

**Tests.** `TestRecoveryAwaitsNoFileOfLinksThatWereNeverFetched`, and `TestRestartedNodeAwaitsNoFileOfLinksThatWereNeverFetched`, which is expected to fail.
