# Lost state

**Problem.** A group must know which members still have all their votes. A false "intact" forks the history. A false "lost" at many members makes a group wait for an absent one after a power loss.
The third release found losses case by case, and reported each through a callback from the store's recovery, before that recovery erased the sign. Each review found another case ([F329](bug-F329-lost-store-counts-as-intact.md)).
A deleted `ORIGIN`, seal or sync mark passed as well, and so did an older copy of one `epoch-N/`.

**Rule.** State what must exist, and compare. `ORIGIN` lists the store of the last voted epoch by its *lineage*, its number of commits, and the last seal. That store's manifest lists its other files.
A store draws a new lineage when it is created, and whenever it finds that it lacks a log file, a synced frame or a lock. The first write of the recovery stores it, so the sign is permanent and the comparison can come later.
A store of an earlier release has the lineage 0, which is also what a missing or earlier `ORIGIN` lists. So one comparison covers upgrades too.

| Option | Why not |
| --- | --- |
| File names in `ORIGIN`, checked before the recovery | The recovery creates the files again, so the result must be written first: the callback again. Names show no rollback either. |
| File sizes too | The spare log grows in the background. A power loss can undo a listed size. |
| A missing `archive-N`, row or index file counts | The heads and locks remain, so no vote is lost, and peers repair the rest. Damage at a few members would start a needless recovery. |
| Damage in a closed epoch counts | The same. |
| An invalid sync mark counts | A power loss can tear the sector that the kernel is writing. |
| Replace `ORIGIN` in each commit | 1.7 to 2.9 ms, beside 0.13 to 0.33 ms for a commit: three runs of 100 each, on a busy AMD EPYC. |

**A wrong guess.** The first version listed the recovered number of commits. After a kill, the last frame may be only in the page cache, so a power loss on an unwritable store would have looked like a loss. Only a commit of the running process is listed now.

**What peers can prove.** A member confirms a link only after it has synced that link, and votes for a closing only after it has synced its seal. Neither is ever released.
So its own vote in such a certificate, for something that its disk lacked at the start, proves a rollback. The node then counts as lost and starts its rejoin again. No liar can forge that proof, and no power loss produces it.
Echo and ready votes are not used, since their locks can be released. In five harness runs of seven members with 127 power losses and kills, no node reported such a vote.

## What no node can know

**An unmarked rollback of a quorum (F3).** In run A, all members lose power at time T, and one never returns. That is within the fault bound, so the others must continue without an operator.
In run B, the group continues after T and delivers a bulletin. The same members then restore block-level snapshots of T, and the last one is absent. Each disk, clock and message is the same in both runs, so they continue in B too, and reuse the sequence.
Snapshots of different ages differ from A only if a newer one holds a vote that an older one lacks, which is now detected. If `n-q+1` members remain without such a proof, the run equals one in which just the others lost their disks.
A node also finds only the proofs among the certificates that it fetches before its rejoin. `TestUnmarkedSnapshotsCountAsLostIfAPeerHasTheirLaterVotes` tests the bound.

**A file copy of the last second (F109).** In run A, the power fails at T, and a start script runs `chown -R`. In run B, a backup is taken at T, the node commits for less than one renewal interval and crashes, and `cp -a` writes the backup over the same files.
Names, inodes, contents, and birth and modification times are equal, and both runs have new change times. This limit is one of cost: a synced rename before each vote would remove it, at the price in the table.
An unsynced one would remove it for a killed process, and was not built. `TestBackupFromBeforeTheLastRenewalThatKeepsItsTimesIsNotIntact` tests the bound.

**The last frames (K7, F329).** In run A, the power fails during the write of frame k, and tears it. In run B, that frame and any later ones are synced. A fault then leaves the same bytes in the log, and undoes or tears the unsynced mark.
The disks are equal, and A is an ordinary crash. Any further record of the sync is one more write that the fault may undo. The window was the kernel's writeback delay, about 30 s, and had no bound if the mark was damaged.
It is now the commits since the last renewal of `ORIGIN`, about one second, unless a peer has a confirmation from them. `TestZeroedLogAndSyncMarkLackTheListedCommits` and `TestOnlyALossOfWhatIsListedMarksTheDirectory` test the bound.

## An attempt to refute these pairs

| Pair | Attempt | Result |
| --- | --- | --- |
| F3, snapshots of one instant | A boot id or the elapsed time | Run A has a reboot and any delay too. |
| | A counter in hardware, or a machine's generation id | Not every host has one, and the restore of a volume changes no generation id. |
| | Recover after every restart of a quorum | Safe, but run A must leave no gap. **The pair holds**, and is now an assumption. |
| F3, any other rollback | "Each disk is the same" | **Refuted.** `archive_dir` is another volume, and can have links above the snapshot's heads. |
| | "Different ages differ only by a vote" | **Refuted.** A newer snapshot also has the older one's later time readings and checkpoint signatures. Neither is compared, so F3 stays open for both. |
| F109 | Both runs have new change times only by a `chown -R` | **Refuted** for a host without that script, and a rename in each commit would separate the others. A limit of cost. |
| K7, F329 | Sync the mark before the vote | **Refuted.** Run B needs one damaged frame today, since any power loss undoes an unsynced mark. With a second sync, the disk must also revert a synced write, which the assumptions exclude. A limit of cost: two syncs in sequence for each vote. |
