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
| 386 | `resumption` | A node missed the recovery by a power loss, and the liar did not answer its rejoin. That is K312, so the liars about losses now spare an epoch that a recovery has started. |
| 423, 424, 427, 436, 438 | `resumption` | With syncs of 76 to 166 ms, a start from a checkpoint took over 60 s to fetch its history. None repeated that on a faster disk. |
| 422 | `resumption` | With such syncs, a recovery waited 50 s for links that one member could not prove. It ended by itself, and a second run passed. |
| 1014 | `resumption` | A restored node waited for its operator, as documented, at an archive file of retired keys that only it had. The harness has no such operator. After 220 s of that wait, the node had used up 20,000 file descriptors (F532). That is not traced, and may be the harness's file system. |
