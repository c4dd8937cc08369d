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

**What peers can prove.** Some signatures of a member follow a sync. If its disk lacked that state at the start, and all that can release it, the signature proves a rollback.
The node then counts as lost and starts its rejoin again. No liar can forge that proof, and no power loss produces it. The node checks every link and lock that it stores before its rejoin.

| Own signature | Follows a sync of | No proof if the disk has |
| --- | --- | --- |
| Closing vote | The seal | |
| Confirmation | The certified link | |
| Ready vote | The lock | A later promise, or a proof that the sender equivocates |
| Echo of a batch | The lock | The same, or the maximal number of echo locks |
| Echo of an opening entry | The promise | |
| Batch | The link of its opening entry | |

`TestOnlyASignatureThatFollowsALostSyncProvesARollback` has each row, with the state that a power loss leaves beside it.
In three harness runs of four and seven members, with 71 power losses and kills under load, no node reported a loss.

**What `archive_dir` can prove.** It gets only synced links. A file above the last link of the last store that has any, or a file of an epoch that descends from that store's, proves a rollback (`TestArchiveAheadOfASnapshotCountsAsLostState`).
The rosters in the file exclude the epochs that a restore has given up, whose files stay for good. A start lists two directories and the last group, and waits 5 s if that volume stalls.
A file that a restore under an earlier release left above the last link counts too, at each start until the store has passed it or the epoch ends. That epoch has indeed lost votes.

## What no node can know

Each pair has a run A within the fault bound: all members lose power at time T, and `f` never return. The others must continue in their epoch, without an operator and without a gap.
A node that reads the same in run B does the same there.

**An unmarked rollback of a quorum (F3).** In run B, the group continues after T and delivers a bulletin. The same members then restore block-level snapshots of T, and the `f` are absent.
Either `archive_dir` is rolled back too, or it got no file after T, or it is unreadable in both runs. Each disk, clock and message is the same, so they continue in B too, and reuse the sequence.

Snapshots of different ages equal a run A in which each member loses power at the time of its snapshot, unless one has a signature of another that follows a lost sync. These signatures do not show that:

| Own signature at a peer | Run A that leaves it |
| --- | --- |
| A time reading, or any message of the transport | The node answers after its last commit. Neither needs a write. |
| An opening entry, also in a certified link | The sender sends it without a sync, and the others certify it. |
| A batch or ready entry of an incarnation that the disk has | The same. |
| A vote below the disk's promise, or for an equivocator | The lock was released. |
| A vote in a certificate that only absent members have | No running node receives it. |

A checkpoint signature does follow a sync of the links that it covers. But a node with a store awaits no checkpoint before its rejoin, and it fetches those links then, with each vote that it has in their certificates.
If it has none there, the signature alone would show the rollback, and the node does not ask for it.
`TestUnmarkedSnapshotsCountAsLostIfAPeerHasTheirLaterVotes` and `TestPowerLossOfAllMembersLosesNoState` test the bound, since the second is also run B.

**A file copy of the last second (F109).** In run A, a start script runs `chown -R` after the power loss. In run B, a backup is taken at T, and the node commits for less than one renewal interval and crashes.
A tool then writes the backup into the same inodes, keeps all modification times, leaves `ORIGIN.link`, and changes `ORIGIN` too, as `rsync -a --inplace` with a later `chown -R` does.
Names, inodes, contents, and birth and modification times are equal, and both runs have new change times on all files. So does any such copy on a file system without birth times.
The commit's one sync covers only the log's bytes, which the tool puts back. A second sync of a new name would show it, [at the price above](#lost-state), until a tool copies that too. An unsynced name is gone in run B if the crash is a power loss.
`TestOverwriteOfAllFilesWithTheirTimesEqualsAChangeOfMode` has both runs, and `TestBackupFromBeforeTheLastRenewalThatKeepsItsTimesIsNotIntact` the bound of one interval.

**The last frames (K7, F329).** In run A, the power fails during the write of frame k, and tears it. In run B, that frame and any later ones are synced, and the votes leave. The power loss then leaves the same bytes in the log as in A,
so it destroys the header of each later frame, and it undoes or tears the mark. The disks are equal. The window is the commits since the last renewal of `ORIGIN`, about one second, unless a peer has a vote from them.

| Further sign | Why it does not separate the runs |
| --- | --- |
| A synced mark | Run B already has a power loss that damages synced writes of its last second. The mark is one of those, and a torn mark is what run A leaves if the power fails during that write. So B needs two damaged sectors in place of one, for twice the wait of each vote. |
| Garbage beyond frame k | The log files are reused, so that region has parts of earlier frames whose headers are overwritten. |
| A row or an archive record of a link from frame k | After a kill, a recovery derives those from a last frame that was never synced. A power loss before its manifest leaves them beside a torn frame. |
| The header of frame k+1 | It does, and now counts: `TestDamagedLogFrameIsReportedIfTheHeaderOfALaterOneSurvives`. |

`TestLastLogFrameThatAPowerLossDamagesEqualsATornWrite` has both runs. `TestZeroedLogAndSyncMarkLackTheListedCommits` and `TestOnlyALossOfWhatIsListedMarksTheDirectory` test the window.

## An attempt to refute the first version of these pairs

| Pair | Attempt | Result |
| --- | --- | --- |
| F3, snapshots of one instant | A boot id or the elapsed time | Run A has a reboot and any delay too. |
| | A counter in hardware, or a machine's generation id | Not every host has one, and the restore of a volume changes no generation id. |
| | Recover after every restart of a quorum | Safe, but run A must leave no gap. **The pair holds**, and is now an assumption. |
| F3, any other rollback | "Each disk is the same" | **Refuted.** `archive_dir` is another volume. It is now compared. |
| | "Different ages differ only by a vote" | **Refuted.** A newer snapshot also has the older one's later time readings and checkpoint signatures. |
| F109 | Both runs have new change times only by a `chown -R` | **Refuted** for `cp -a` and `rsync`, which [are now recognized](bug-F109-restore-in-place.md#a-copy-of-the-last-second). |
| K7, F329 | Sync the mark before the vote | **Refuted** as a limit of cost, if the fault damages only the log. The table above has the reply. |

## A second attempt

All three pairs hold, and are now [assumptions](../docs/guarantees.md#assumptions). This attempt read the code and ran the tests of the bounds. It built nothing.

| Pair | Attempt | Result |
| --- | --- | --- |
| F3 | Ask the peers for the member's own checkpoint signature | It does prove that member's rollback. But a peer that has a covered link has its certificate, which exposes each of its `q` signers that lacks it. The checkpoint adds only some of the other `n-q`, too few for a recovery by themselves. The snapshots of one instant, with the `f` absent, remain as they are. |
| | Compare `archive_dir` again once it is readable | An outage of that volume must not stop run A, so the node has voted by then. A volume that stays away, or has no file after T, gives the same pair. The lost branch's files are not deleted: a replacement moves them aside. |
| | Audit the links that arrive after the rejoin | The senders have opened on the old heads by then. That is a fork already, which the comparison of heads reports. |
| | A client's cursor above the node's head | Nobody signs it, so any client could force a gap. |
| F109 | Count `chown -R` after a crash as a restore | Platforms that run it at each start would get a gap from every power loss. |
| | Sync a name or an attribute in each commit | It separates these two runs. But the same operator, who omits the same mark, is then in F3 with a snapshot. The assumption is needed either way. |
| K7, F329 | Tell flipped bits from an unwritten sector | A torn write can end at any byte, and damage can revert a whole sector. Each result occurs in both runs. |
| | Count every torn frame as lost state | Under load, a power loss of all members can tear one at more than `f`, and run A must leave no gap. |
| | Ask the peers | Run B's votes may have reached only the absent members. Those that reach another are audited. |

The [bound on false claims](recovery.md#false-claims-of-intact-state-k90) holds too. In its second run only the liar and the absent member have the link, so no query reveals it.
Waiting for `n-q+1+f` claims in every case would stop `n-f` correct members of which one has a new disk, and a first start beside `f` absent members.

## Rules and limits in detail

As built at `5fcdb7032`.

### Every start is a rejoin

A node cannot always tell that its disk is an old copy, and `f` liars plus one node that forgot its votes can
fork the group. So a clean stop, a crash, a restore, a wipe and a failed sync all take one path. A node
that lost state counts among the `f` until it has rejoined.

**As a voter**, the node:

1. Waits until trusted time proves that every block it may have voted on has expired: `block_lifetime` from its start, and longer across a leap second.
2. Sends a fresh nonce to all peers once it has a quorum and its links have settled, and keeps the answers that arrive within `block_lifetime`. The nonce
   names a time after that wait. A peer answers only if it started before that time, and once the time has passed on its own clock, so a stopped counter causes no late vote. An answer
   lists, per sender, the delivered head and the tips of the locks with their rounds, unless it has no lock and the heights of the node.
   From 100 members on, a query with too few answers is repeated after a random delay, which doubles up to three times `block_lifetime`.
3. Counts an answer once all of it is merged: each head is delivered here, and each tip is
   locked here at its round or later, or is outranked or excluded. It may replace a part of an answer by a
   later state from the same process. Answers and replies carry a random *process id* for this, because a
   peer's next process may have lost its disk. Once at most `f` answers have heads that it lacks, the node asks one random peer at a time for each missing chain.
   The timeout allows for the size of the chain and the [measured rate](../docs/overload.md) of the link, and outlasts the query. A reply to an earlier query supplies only its chain.
   A peer that was asked in an earlier query is asked again only once no further answer is awaited, so a liar cannot get every request by answering first.
4. Votes once `q-1` answers count and are on disk. It waits briefly for the other reachable peers first.

Two more rules apply once more than `f` members have lost state, as in a [restore of the whole group](../docs/operations.md#restore-the-whole-group). Neither blocks a rejoin while at most `f` members lie, are absent or have lost state.

- An answer says whether its member has [lost state](../docs/storage.md#lost-state). The node votes only if `n-q+1` members have not, itself included. Otherwise the group [recovers in a new epoch](../docs/epochs.md#recovery).
  A node that has lost state needs `f` more such claims once more than `f` members report a loss. A node on a copy also needs them until every member outside `restore_without` has answered.
  A first start is exempt: the epoch has no link, and neither the node nor more than `f` members are restored.
- While fewer than `n-q+1` peers vote, the node goes on for as long as it fetches delivered links that it had not locked.

**As a sender**, the node may have signed batches that it no longer knows. It first broadcasts an *opening entry*, which has a nonce and names the delivered link that it continues from.
Each batch names its opening entry, so once the new one is delivered, no earlier batch can be. If the chain moves on first, the sender opens again, at most twice a second. It needs no sync before it sends.
Ids are looked up only after the opening entry is delivered, when every earlier bulletin is either on disk or dropped for good.

A signed batch is pending until it, a later opening entry or a closing is delivered. If it misses its [deadline](../docs/api.md#deadlines), the sender opens again, and then sends the other bulletins in new batches.
