# The harness checks a restore against the restored disks

**Problem.** The rule `recovery` required only the records that a member had served before its backup. It could not notice the loss of a log, a head file or an archive file, and no behavior lied in a survey or a recovery.

**Design.** At each restore the harness copies the restored directories. It opens the stores without a node, and verifies the archive files with the first roster. Their records must be streamed afterwards, and every copy of a sequence must be equal.
Reading a store shares the product's replay, so a record that this replay misses is required only if the member had served it. A second parser of the store would cost more lines than all the rest.

**It can fail.** With the release 97a26c95, `restore-group-from-archives.toml` had 84 violations of `recovery`. The seeded defect "archived epoch ignored" reverts the fix of F407, and had 2,090.
Four short seeds of the combined scenario with only the restores drawn passed with that release.

**Not drawn:** buckets, a small disk that still has free space, read errors in `data_dir`, and a backup that was damaged before the restore.

## Liars

| Behavior | Its scenario with 97a26c95 | Combined runs in which it acted, of those that drew it |
| --- | --- | --- |
| `false-offers` | Fails: a permanent hole | 18 of 72 |
| `late-offers` | Fails: a permanent hole | 20 of 59 |
| `false-comparisons` | Fails: no catch-up | 44 of 73 |
| `busy-locks` | Fails: closing of 9 to 21 s | 23 of 42 |
| `large-locks` | Closing of 6 to 11 s, as now | 32 of 54 |
| `false-losses` | Fails: `history_conflict` | 26 of 64 |
| `oversized-losses` | Fails: the group stops | 20 of 33 |
| `replay-losses` | Fails: a gap | 0 of 39 |

`replay-losses` needs `f+1` faults to keep a statement of a living epoch, so only its own scenario completes the attack.
At first the liars were ordinary faults, and other faults of the same members ended most of them early. They now last until the honest members have recovered.
`byzantine-large-locks.toml` missed its `max_stall` in 4 of 5 runs, with 6 to 8 s, and a control closed in 2 to 5 s. That may be the rest of K317, or the load. `byzantine-busy-locks.toml` missed it in 2 of 5, and otherwise closed within 2 s.

## Runs

298 runs of 287 seeds, at several commits, on a shared 32-core machine with a load average of 120 to 450: 170 with 4 nodes, 10 with 5, 76 with 7, 12 with 8 and 30 with 10.
They had 687 restores of the group, and 6.2 million restored copies of records. None lost such a record or reused a sequence. 12 runs failed:

| Seeds | Rule | Cause |
| --- | --- | --- |
| 218 | `durability` | F530, which is open. |
| 447, 461, and a second run of 423 | `resumption` | F531, which is fixed. |
| 386 | `resumption` | A node missed the recovery by a power loss, and the liar did not answer its rejoin. That is K312, so the liars about losses answer truthfully once they have rejoined after a recovery. |
| 423, 424, 427, 436, 438 | `resumption` | With syncs of 76 to 166 ms, a start from a checkpoint took over 60 s to fetch its history. None repeated that on a faster disk. |
| 422 | `resumption` | With such syncs, a recovery waited 50 s for links that one member could not prove. It ended by itself, and a second run passed. |
| 1014 | `resumption` | A restored node waited for its operator, as documented, at an archive file of retired keys that only it had. The harness has no such operator. After 220 s of that wait, the node had used up 20,000 file descriptors in the harness's file system ([F532](bug-F532-descriptors-of-replaced-files.md), which is fixed). |

## Review

A model-run review, which had written none of them, compared the changes to the checker, the scenarios and their expectations with the documented promises.

| Change | Verdict |
| --- | --- |
| A 503 is excused during a fault of the archive. | **Too wide, narrowed.** Only reads that need a file may fail. The excuse also covered local records, and runs without `archive_dir`, where the fault has no effect. It now needs a record older than `local_retention`. `TestDurability` has the cases. |
| The liars about losses spare an epoch that a recovery has started. | **Too wide, narrowed.** Seed 386 did exceed the fault bound, but no liar attacked a second restore any more. They now only answer rejoins truthfully, once their own node has rejoined in such an epoch. |
| That commit removed the honest restart from `byzantine-oversized-losses.toml`. | **Undone.** The scenario also restores the group a second time. In the run that was inspected, both liars acted in both restores. |
| Six scenarios of liars declare an outage for the whole run. | **Too wide in five, removed there.** The harness derives the outages from the faults. `replay-losses` keeps it: after `f+1` faults its liars can close the epoch when they like, and three time requests got 503 at that change. |
| `TestLiarsInRecoveriesActAndKeepThePromises` has such an outage, and no `max_stall`. | **Accepted**, as in `TestByzantineScenariosPass`: CI asserts no speed. It still requires recovery and publishing while the liars act. It omits `availability` and the lower bound of `release`, and would pass a closing of 21 s. `TestEpochClosesWhileAFaultySenderKeepsEachDiskBusy` tests that attack. |
| `restore-group-from-archives.toml` and the defect's scenario have such an outage. | **Accepted**, as in the other restores of the group. |
| A mismatch across restores is `recovery`, not `agreement`. | **Stricter.** Each streamed copy is still compared, and now each response and backup too. |
| Answers from a lost record on an outdated disk are no longer removed from the history. | **Stricter.** |
| Restored records are required, unless an earlier restore has declared them lost. | **As strict as promised**, since gaps are final. A record that the harness cannot read or verify is not required. |
| The draws give liars no other bounded fault, and leave no member out beside them. | **Accepted.** Other episodes still draw both. Every seed now has other events, so an old seed needs its old commit. |
| Sparse copies, and a renamed function in two seeded defects. | **No rule changes.** |

**Still not checked:** a member with an archive fault counts as impaired and gets no load, so no run requires that it goes on delivering.

After these changes, 27 runs of 4 nodes passed that drew mostly restores, liars, power losses and archive faults. The last 12 had the final rule for the liars.
`byzantine-busy-locks.toml` and `byzantine-large-locks.toml` met their `max_stall` in one run each, the latter with 0.9 s.

## An operator for unproven backups

With restores drawn often, 5 of 12 seeds at 4 nodes ended at the documented wait for `restore_trusted`. `wait_for_recovery` now takes that step, within its one timeout, and only for a member that a status names.
A first version only trusted honest members. Seed 9 then still failed, since the liar alone had the newest backup, so a liar that is named goes into `restore_without`. The five seeds pass, with 11 such steps.
A review found that the step also applied to the written scenarios, which had required a restore without an operator, and to drawn ones that retire no key.
It now needs `resolve_unproven` on the restore.
The harness still has no operator for an archive file of retired keys.
