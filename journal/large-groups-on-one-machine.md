# 301 and 1,000 nodes on one machine, with confirmations and the drawn relay

## Problem

No large scenario had run since the relay and the tree were rewritten. [scale-start.md](scale-start.md) has the earlier work.

All figures are single runs on fresh virtual machines with 32 cores of an AMD EPYC, unless stated. Most runs combined several changes, so a
change's own gain is its share of a profile, where that is known. Runs on a machine shared with other jobs, which took 30 to 65% of it, served only for profiles.

## Four feedback loops

| Loop | Evidence | Change |
| --- | --- | --- |
| A change of relay costs up to 2n² messages, which lengthen the next relay's cycles. | 301 nodes at 3,000/s: 9, 8 and 5 changes in 12 s, and 647, 14,766 and 23,723 of 36,011 bulletins accepted. | The limit of a large group grows with the member's longest recent wait for a processor. Then 1 change, 28,495 accepted, and 12 messages a bulletin in place of 37 to 2,316. |
| All rejoin queries together outlast the answer window, and all are repeated. | 1,000 nodes with 30% steal: 3,752 queries in 70 s, and 57 nodes rejoined. | Retries back off at random, and a query is not repeated while answers arrive. Two later starts, with little steal, had 1,011 and 1,000 queries. |
| The lag poll widens its sample while the node's own links are undelivered. | It took 14 to 16% of the profile at 1,000 nodes, without its packets. | A reply that the node has certified counts for the size of the sample. |
| A congested relay pauses for an overdue time round, and is replaced, which delays the round. | Two changes in each of two starts of 1,000 nodes, during rounds of 5 to 7 s. That they caused each other is inferred. | A busy member of a large group does not count that time. |

Smaller changes, none of which was measured by itself:

- At most 32 dials are in progress, in place of a fixed rate. The time to a quorum of connections did not clearly change.
- The survey for a checkpoint polled every 5 ms, for as long as the handshakes took.
- One heartbeat acknowledges a whole exchange, and a later message replaces it.
- A starting node of a large group reports no service state until it can publish, since each change costs n² heartbeats.

## Options that failed or were not built

| Option | Result |
| --- | --- |
| A limit of n² × 8 µs, which is what a change costs one machine | Not built. On separate machines a change costs time in proportion to `n`, and a silent relay would stall 301 members for 0.7 s. |
| The duration of the last change as the limit | Not built. Faulty members can lengthen it for chosen peers. |
| One thread for each node, against the runtime's spinning (8% of a profile on the shared machine) | Worse: the median node rejoined after 52 s, against 42 s. It ran first on its machine, which is slower. |
| The first messages of a connection in one packet | A transport test hung, and it was removed. |
| Signed term requests that one member collects, in O(n) messages | Not built. It would remove the largest n² cost of a running group. |

## What remains

**301 nodes** delivered 28,495 bulletins in about 17 s, so 3,000/s is **missed**: 21% got 429, and 5% at 2,000/s. The processors were 12 to 23% idle or waiting for the disk.
On the shared machine, a node's own sync and verification took 0.4 to 0.9 s, which was a whole cycle. A block holds 512 KiB, and that rate needs over four a second.
At 1,000/s the p99 was 2.5 s. In `large-restart.toml` on the shared machine, 60 nodes were ready within 13.3 s, with 122 messages a bulletin at 300/s. An earlier run there, on a busier machine and before the last two loops were closed, failed with 33 s.

**1,000 nodes** are **not** ready within 60 s. The best start, on a processor without AVX-512 IFMA and before those two changes:

| Until, s | Work |
| --- | --- |
| 13 | The processes start. Loading the roster takes over a third of the machine. |
| 36 | 499,500 handshakes |
| 42 | The median node's rejoin: 2n² messages |
| 50 | The first time round |
| 52 | The first term: n² messages |
| Over 120 | The opening entries. Time rounds took 17 to 31% of the machine and lasted 2 to 7 s, and time lapsed. |

With those two changes, one more start on such a processor had time after 63 s, changed its relay twice, and was not ready after 120 s and 31 blocks.
The code shows a likely cause: blocks that take over 1.25 s shrink to 8 KiB, and the start needs 2,000 entries. The limit now keeps room for one entry of each sender.
With that change too, at `b21b768` on an otherwise idle machine, the group was **not ready after 120 s**. No load, lying source or Byzantine member has run, since no start finished.

`large-byzantine-mixed.toml --duration 15s` passed on the shared machine, with a p99 of 4.8 s, 6 changes of relay and 465 messages a bulletin at 100/s.

A round takes 1.2 s on the otherwise idle group. Its opener handles about 9,000 packets, and has 3% of a core whenever all nodes are runnable. So any n² exchange makes time lapse.
