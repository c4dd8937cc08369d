# F3: a group that restores backups of different ages forks

**Found by** an independent model-run check. Four members took backups in turn, lost their disks and restored. If the member with the newest backup started last,
the other three served "ABC settles" at a sequence where it served "XYZ halted". The status had a fault margin of 1 and no problem.
The same happened with a simultaneous start, if the newest backup was 800,000 bulletins ahead.

**Cause.** A rejoin ends on `q-1` answers, which is enough only while at most `f` members have lost state. It gave the other peers 120 ms more, even while
it was fetching their links. Nothing compared delivered links afterwards.

**Fix.**

1. The file `ORIGIN` holds its own inode number and birth time, so a node recognizes a copy of its directory. It is `empty` in a new directory.
   Either state lasts through restarts, until a rejoin completes. Rejoin answers carry it.
2. A rejoin also needs `n-q+1` members that have all their votes, or else an answer of every member. `restore_without` gives up a named member.
   An epoch without links is exempt, except at a restored node, so a new group starts with a quorum as before.
3. While fewer than `n-q+1` peers vote, a rejoin goes on for as long as it fetches certified links that it had not locked.
   This covers block-level snapshots that start together, which no file can reveal.
4. Nodes compare their stalled heads with their peers' chains (`internal/conflict`). One peer's contradiction is a warning. With `f+1`, the node
   refuses to serve or supply that sender, is not ready, and keeps its data.

**Can a liar block anything?** Not within the bound. If any link exists, `q` members have voted, and at least `q-f >= n-q+1` of them are honest and running.
After `q-1` merged answers, a node has locked every certified link of a sender without a proven fork, so a liar has no links with which to prolong rule 3. It gains one
answer window at most. Beyond the bound, a liar that claims heights it cannot supply holds up a restore until the operators name it.

**Options.**

| Option | Why not |
| --- | --- |
| Wait for all members whenever no peer is running | After a power loss, one dead member would stop the group. |
| Wait if any answer says "restored" | One liar could block a new group. The existence of a link is the same signal, and cannot be faked. |
| Keep fetching while links arrive at a useful rate | A liar can release the hidden certificates of `f` windows at just that rate: 160 s at 256 KiB/s and 2 MiB a window, by calculation. |
| Use the change time of a file | `chown -R` and a hard-link backup change it on an intact disk. |
| A directory without `ORIGIN` counts as restored | An upgrade would need every member at once. |

**What no rule can do.** A block-level snapshot is the same as a disk after a power loss, and an empty directory the same as a first start. If a quorum of those
starts before the newest backup, only the runbook's `echo restored > ORIGIN` tells them to wait. Without it the group forks, and rule 4 reports it.
[File times](bug-F109-restore-in-place.md) reveal most other restores.

Waiting whenever nobody can be sure does not help. In one run all members lose power at time T, and one never returns: that is within the fault bound, so the others must continue without an operator. In another run
the group goes on after T, and the same members later restore snapshots of T. Their disks and messages are equal, and so is the time if the outage is as long. A rule that waits in the second run lets one dead or faulty member stop the first.

**The node that stayed unready** for 60 s in 2 of the check's 10 runs was not reproduced: every node was ready at the end of 8 of 8 runs with the fix. By reading, either a forked node, which can never reach
its peers' heights, or [a lock that its peers' heads contradict](bug-F43-rejoin-blocked.md) explains it.

**Tests.** `TestRestoredGroupWaitsForTheNewestBackup` and `TestUnrecognizedBackupsAreFetchedToTheirEnd` in `internal/sim` each fail without their rule.
The random schedules now mark about half of their replaced disks. `TestRestoredGroupContinuesFromTheBackupThatStartsLast` and `TestMemberThatTheRestoreLeftOutStopsServingTheForkedSender`
in `internal/node` run real nodes, and `TestAbsentPeersAreAwaitedOnlyIfTooFewMembersHaveAllVotes` has the liars' cases.

**Cost.** One new file, written twice in the life of a directory. A group in which at most `f` running members have their disks waits for the absent ones.
A start without a voting quorum can take one `block_lifetime` longer if a reachable peer does not answer. The state shares eight bytes with the process id, which now has 56 bits.
As a ninth byte, it changed the simulator's timing enough to fail `TestEachSilentRelayInARowCostsAboutOneTimeout`, which fails at 3 of the seeds 1 to 8 without this change too.

The comparison takes one message and its reply in each 100 ms, or 4 ms for each member, with 42 bytes for each idle sender. [F108](bug-F108-conflict-erased.md) made a conflict outlast
a restart and its epoch. It stops the whole sender, because it does not search for the first differing link.
