# K230: faults at 1,000 members under load

**Found by** the project's own runs on 100 machines. **Open.** [The runs](thousand-on-separate-machines.md#second-cluster) have the traces and the changes so far.

Five loops were found. Each grows with the group, and none shows at 61 members.

| Loop | Evidence | Change |
| --- | --- | --- |
| A change of relay took `2n²` messages, and every sender's lock with its certificate. The backlog then kept large batches out of the blocks. | 1.0 to 1.4 million messages on the cluster, and 1.9 million in the simulator | [Collected complaints](collected-complaints.md) |
| After a stall every member polled all peers, and then surveyed them. | Up to 2.9 million messages in 5 s | No poll can confirm a member with an overdue lock, or one that fetches in bulk, so those wait for the collectors. A voter's survey takes the poll's certificates. |
| [Repairs by leaves were ignored](#why-a-new-relay-got-no-quorum), so an honest relay was replaced before its tree had learned the faulty forwarders. | Quorums after 1 to 5 s, even for empty blocks | Leaves keep the relay's blocks. |
| [Each reply of a catch-up was compared with `f+1` peers](#the-comparison-of-each-reply). | 6 MB of queries in 5 s from a member that fetched 1 to 7 replies | One comparison while the quorum lasts |
| [A supplier took a catch-up for a repeated request](#the-suppliers-budget). | Idle machines, whose members stayed behind for a minute after the load | Any change of the request counts as progress. |

**What remains.** With 333 liars the group [still stops](thousand-on-separate-machines.md#fourth-cluster). The backlog of a change makes the next relay's first blocks large, its tree has not learned the faulty
forwarders, and it is replaced before it has. [Later work](large-groups-without-slack.md) found and removed further causes in the simulator.

## Why a new relay got no quorum

**Wrong guess.** Its first blocks of 1 MB would be too large for a new tree, since they took 1.2 to 3 s to the median voter. Those relays were faulty, and sent 1,000 direct copies.
Each kept its term for 7 to 10 s, as a new relay's cycle could take 4 s. That is now 1.8 s.

- **Only forwarders kept a block.** The budgets decide whether a node forwards an envelope, and that call also keeps the message. They declined for a member without children. The tree's own simulator has no budgets,
  so its tests passed. In a tree of 1,000, nine in ten holders are leaves: a repair for 129 members reached 17 to 38 of them.
- **The first repair waited for the stamp ten times.** Below `f+1` receipts the timeout was the fanout times the first one's time, which includes the vote's wait.
- **Each timeout included the last repair.** Its floor was the time to the last quorums, so it rose to 2.5 s while each needed a repair.

Simulated with 500 members, of which 166 drop or delay copies and three in four of those withhold votes, a new relay's first cycles fell from 0.8 to 1.0 s to 0.3 to 0.5 s. At 1,000 they take 0.5 to 0.6 s.

**Tried, and not kept.** Receipts on arrival for a large group's unsettled tree saved about 0.15 s in the first block only, and cost the relay 2`n` packets. An allowance that grows with the block's size,
and references that include the first cycles of a term, did not end the series of changes at 301 simulated members with flooding liars. That series remains: the lag grows to 5 s there.

## The comparison of each reply

A node that has restarted, or lost its quorum on a starved machine, asks its peers whether fetched links lie on a [discarded branch](bug-K92-discarded-branches.md). It did so for each reply, one at a time,
with a query of 4 to 18 kB to each of 334 to 1,000 peers. These were the backfill messages of the traces. Meanwhile the fetch timed out and was repeated, which lengthened the queue. The simulator lacks this step.

A peer vouches for a time, and not for links. So the node now keeps those times until its own quorum changes, which is the assumption under which a live node skips the comparison.

What remains of a fetch is cheap. With a real store, 40 s of the load of 1,000 members are 140 replies and 138 MB. Reading, decoding, verifying with IFMA, merging and committing them took 2.6 s on one machine, with the files in memory.
Parallel fetches were therefore not built: ten returning members on six cores would be short of processors first.

## The supplier's budget

A supplier gives 1/64 of its 64 MiB/s to a member that makes progress, and otherwise 1/`n`. Progress was a rise of the sum of the fetch's heights. That sum falls when a fetch skips a sender, and a query for branches,
which a restarted member sends to all, left a counter in its place. One reply then cost 16 s of the budget at 1,000 members, against 1.9 s at 121. The fetcher expected 1 s, asked that peer again, and lost a timeout of 470 ms or more.
That allows about two replies a second, and the load needs five. The fetcher's estimate also omitted echo certificates and duplicates.

This was found by reading, and a unit test reproduces the charge. **Wrong guesses:** the queue's limit, which the model does not reach after 130 s of history, and the receiver's budget, which held links already pass.

## Why the returning members did not catch up

These two causes were found earlier.

**Wrong guess.** The locks that a rejoin merges would be replaced faster than it fetches them. In the simulator, with 101 and 201 members under load, a tenth of them rejoined with their first query.
Its members share certificates in memory, and its replies have no limit in bytes, so it cannot show the cause.

**The queue of held links was at its limit.** The traced fetches grew from 1,007 to 9,098 bytes within 20 s and stayed there, which is 899 skipped senders. The merge by stamps needs the next link of every sender.
Those links come from many replies, each with its own copies of certificates of 85 kB, and alone exceed 12 MiB. From then on a reply of 1 MiB added one run for each sender.
The limit now grows by 96 KiB for each member above 128. `TestLargeGroupNeedsFewFetchesForEachSecondOfAnOutage` has the queue with modelled replies, at 1,000 members and 3,000 bulletins/s:

| Outage | Before: fetches, peak of the queue | After |
| --- | --- | --- |
| 20 s | Incomplete after 1,500, 70 MiB | 75, 40 MiB |
| 60 s | Incomplete after 1,500, 70 MiB | 282, 55 MiB |

**The returning members asked each other for locks.** A member requests only tips above heads that it has reached, and while it lags, those are the tips of other lagging members.
One that sent 1,000 requests in 5 s completed 5 fetches, against 25 at members that sent none. A member now requests no lock while over `f` answers have heads that it lacks.

**Still open.** A stall of the queue takes the replies of `f+1` peers. After a long outage, the next links of quiet senders can be in so many blocks that they reach the new limit too.

**The marked test** assumes the 5 fetches a second that were traced with the comparisons. It covers the catch-up only.

## Larger replies (K308)

The marked test's model, for 50 s of history. The load alone needs three replies of 1 MiB a second, so five fetches a second gain little.
Once the queue is at its target, a fetch skips the busy senders, and each link of a quiet one brings its own certificates of 55 kB. By calculation that explains replies of 67 links.

| Size of a reply | Fetches, with a target of 32 KiB for each member | With 64 KiB |
| --- | --- | --- |
| 1 MiB | Over 150 | Over 150 |
| 2 MiB | 114 | 75 |
| 4 MiB | 45 | 37 |

The queue's peak was 49 to 56 MiB in all. **Not built.** The test assumes that the rate of fetches does not depend on their size, which only separate machines can show.
A reply above 1 MiB also waits for the receive budget that faulty peers can hold (F132).

## No marked test for the liars

`go test ./internal/testkit/sim -run TestLatencyOnSeparateMachines -members 301 -faulty 100` takes 150 s of processor time, which is too long for a regular test. It fails with seed 0: the p99 is 1.5 s against a limit of 0.8 s,
and in the measured second no bulletin reaches every honest sender. That was not traced. With 101 members and 33 liars the p99 is 56 ms over 5 s, so a smaller group does not show it.
The model `TestLargeGroupMemberCatchesUpUnderLoad` has the label K308.
