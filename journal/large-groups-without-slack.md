# K230, F474: large groups in which every quorum needs the slowest honest member

Problem: on separate machines, 301 members refused 29 to 82% beside a faulty third. Changes of relay seemed to feed on themselves.

The simulator now has such hosts (`stalling_hosts_test.go`): links of 1 Gbit/s, half a core each, trusted time 40 ms wide, and machines of eight members that stall for 5 to 300 ms.
Most lose 5% of their time, and a tenth 30%. Without faults its publish p50 is 210 to 280 ms, against 174 on the cluster. The load is 3,000 bulletins/s for 15 s.
*Dropping* members withhold votes and receipts, and drop or delay every copy. A node refuses once a bulletin has been queued for 5 s.

**The guess was wrong.** With all complaints discarded, the queues grew just as long. The changes were one of several causes:

| Cause | Trace | Change |
| --- | --- | --- |
| The allowance ignored a block's size. | Without any fault, a backlog ended five terms in 5 s on links of 0.5 Gbit/s. | [Tolerance](bug-F474-changes-of-relay-that-cannot-help.md) |
| Silent members were tried as forwarders, and repaired with every block. | Last arrivals after 1.4 to 2 s | They become leaves, get their copies last, and are repaired only within their budgets. |
| Each of 200 members tried each dropping forwarder. | Seven forwarders with 36 children each, and a repair in every cycle | A forwarder is rated by all its children, and replaced by a timely leaf. |
| A new relay's first block had 1.7 MB, and missed its stamp. | It predicted 48 ns a byte, and needed about 200. | Blocks start at 64 KiB, and the prediction adds 200 ns a byte. |
| Overlapping blocks held little, since most senders waited for the first. | Misses, and rejections by voters that got the second first | Only a backlog of items overlaps. |
| An item that one honest voter rejected waited for the silent ones. | The busiest sender stood still for 4 s. | A voter without a vote during the last three blocks is not awaited. |
| The late block of a replaced relay counted as its self-proposal. | Voters excluded the successor from that sender's chain for 10 s. | A block with links of other senders is none. |
| Windows were sized for short cycles, and halved in the first stall. | 113 to 300 KiB where 700 were needed | They keep room for the present rate, and the target delay includes the tolerance. |
| The first repair came after twice the votes' wait, or 18 copies' time. | 0.7 s | One and a half times the wait |

Each row has the changes of the rows above, and one to four seeds. They differ widely, so only large steps mean anything.

| Longest wait in a queue, in s | Killed | Silent | Dropping |
| --- | --- | --- | --- |
| Before | | 13.3 | 11.2, with 8 changes |
| Before, without any change of relay | | 13.4 | 13.1 |
| Tolerance | | 14.0 | 12.1, with 3 changes |
| Silent leaves, small first blocks, no overlap | 3.3 to 4.6 | 2.9 to 5.6 | 9.1 to 12.2 |
| No wait for silent voters, room in the window, the earlier repair | | 2.7 to 8.4 | 8.9 to 11.9 |
| Allowance by size, a longer target delay, a first rating of forwarders | | 1.1 to 1.4 | 5.2 to 9.9 |
| Failed forwarders are replaced by any member that moves | | | 2.6 to 11.4 |
| **By a timely member,** and repairs at 1.5 times the wait | | | 0.7 to 0.9 |
| All, with the predictions below | 1.0 to 4.7 | 1.0 to 3.0 | 0.8 to 1.0 |

In the other rows, dropping members still repeated their votes after a repair. The last row has three seeds, a publish p50 of 1.0 to 1.4 s and a p99 of 1.6 to 2.2 s, without a change of relay.
One run with killed members had a change, and a p99 of 6.5 s. Without faults the p99 is 0.6 to 1.2 s, so **twice that is often missed**.
A cycle waits for the longest stall among 25 machines, and its block grows meanwhile.

One run of 10 s with 1,000 members, of which 333 dropped but repeated their votes, had a p50 of 0.7 s, a p99 of 1.1 s, a longest wait of 0.7 s and no change. None of this has run on separate machines, or with floods.

**Free positions went to the liars.** Members that withhold receipts always seem lost, so they move most often, and took each position that a failed forwarder had left.

**The tree's changes apply above 100 members only.** At 61 they raised the copies under forged receipts from at most 56 to 64, and a repair costs little there.

**Predictions.** A first version multiplied a sample by the ratio of sizes at 200 ns a byte. With 151 real nodes and `mixed` liars on a busy host, blocks then arrived in 50 to 110 ms, and votes waited 300 to 700 ms.
Late faulty votes also selected the slowest honest member, and one stall of the relay's host was added to each stamp for seconds. A large group now takes the median vote, adds for size, and bounds that margin.

**Not built.** A tree that starts from what its root has seen as a voter. A certificate shows who votes, and not who forwards, and three small blocks teach both in about a second.

**Cost.** With stalls of at most 30 ms and no faults, the publish p50 / p99 is 181 / 236 ms, against 186 to 191 / 228 to 252 before.

**Tests.** `TestLargeGroupOnStallingHostsKeepsItsRelayAndItsLoad`, `TestRejectedItemWaitsForNoSilentVoter`, `TestLateBlockOfAReplacedRelayDoesNotExcludeItsSuccessor`,
`TestLargeGroupPredictsTheArrivalAtItsMedianVoter` and `TestNewRelayOfALargeGroupStartsWithSmallBlocks`.
