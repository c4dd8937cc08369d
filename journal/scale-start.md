# Starting 301 and 1,000 nodes on one machine

## Problem

301 processes were not ready after 60 s. 1,000 processes share 32 cores, so each gets 32 ms of processor time a second, and
anything that a node does once for each peer costs 30 s of the machine for each millisecond.

All figures are single runs on a 32-core AMD EPYC virtual machine with 125 GiB, with system-wide `perf` samples. Other jobs took up to
14% of its processors. Most runs combined several changes, so a change's own gain is its share of the profile before it, where that is known.

## Steps

| Run | Nodes | What changed | Result |
| --- | --- | --- | --- |
| 1 | 301 | | 18 nodes not ready after 60 s. Time rounds took five times the processor time of blocks. |
| 2 | 301 | Rounds and relay timeouts follow the host's speed; early queries are answered when the wait ends; heights are varints | Ready after 14 s |
| 3 | 1,000 | | 536 nodes had a quorum after 100 s, and the machine ran out of memory |
| 4 | 1,000 | Collector at 60%, sparse answers, one dialer for each pair, parallel process starts, two threads | 60 MB a node. 403 had rejoined after 72 s. |
| 5 | 1,000 | Queries wait for settled links and share a report; no term request of 0; timer slack | Half had rejoined after 49 s, and had time after 70 s |
| 6 | 1,000 | No heartbeats on unused links; collector at 100% | Rejoined after 36 s, time after 42 s, and then hundreds of rounds at once |
| 7 | 1,000 | A foreign round resets a busy node's takeover | All ready after 82 s, with lapses of time |
| 8 | 1,000 | The opener estimates its load too; fresh requests wait for the regular round | All ready after 46 s, and time throughout the load |

With the collector at 75%, two later starts took 42 s, and seven took over 60 s. The handshakes are the same work in each, and took 19 to 22 s in the first and 29 to 40 s in the
others, so those probably had less of the machine. In them the second round met the blocks with the 1,000 opening entries, and time lapsed at every node.
Blocks get no votes during a lapse, and senders count it against the relay.

| Cost before its change | Share of the machine at 1,000 nodes |
| --- | --- |
| Heartbeats, 100 a second from each node | About a quarter in the steady state, by subtraction |
| A report of n streams for each query, in three query rounds | 11% to build and 8% to decode, for 33 s |
| The Go runtime's monitor threads | 9%, and under 3% with a timer slack of 2 ms |
| Roster validation | 16% of the first 26 s, and 11% of the first 32 s after the change. The prime-order checks remain. |
| First touch of a page, about 20 µs in this virtual machine | 14 to 20% with the collector at 400% |

## Connections on demand

The design suggested them. They were not built, for these reasons.

- A rejoin needs unsigned answers from `q-1` peers, which the connection authenticates. At a cold start that is at least two thirds of all pairs.
  Avoiding those handshakes needs signed and aggregated answers, which changes the part of the protocol with the most safety clauses.
- The 499,500 handshakes cost about 1.3 ms each, 20 s of this machine. On separate machines that is under a second for each node.
- An idle connection holds about 20 kB at each end, so the mesh is 20 MB of a node's 86.
- The steady cost was the heartbeats. With acknowledgements on links in use and rare probes on the others, it is gone without a change to
  what "reachable" means for quorums, relays and status. The price is that a node notices a paused peer that it never talks to only after minutes.

P-256 in place of X25519 saved 35 µs at each end of a 630 µs handshake, in a microbenchmark. That did not justify another curve.

## Time rounds

A round is 2,334 signature checks at each of 1,000 nodes: about 60 processor seconds, 2 s of the machine. `max_round_age` is at most 10 s,
so rounds take 45% of it, and two at once already cause a lapse. The schedule assumed 0.5 ms for each member, and had three positive feedbacks:
slow rounds caused takeovers, each omitted member opened a round of its own, and each opener of overlapping rounds stayed the leader.

| Rule | Result |
| --- | --- |
| Wait once for a round in progress | 264 omitted members all waited once, and then opened together. |
| Wait twice, and keep the stagger | Five leaders in one run. In the next, the allowance ran out, and the bundles in memory nearly exhausted the machine. |
| Wait whenever a round is in progress | Not built: faulty openers could stop time on any busy host. |
| **A foreign round replaces a busy node's takeover by a new random rank** | Chosen. The group opens one round a slot, whatever the faulty members send. |

Wrong guesses:

- The time to verify a bundle was expected to be similar at all nodes. It ranged from 80 to 1,200 ms, and the nodes with low values opened the needless
  rounds. A host that is busy by its own measure now also counts the duration of rounds.
- A lasting opener verifies no bundle, so it took its host for idle and let its own rounds time out. It now uses the time to its echo quorum.
- Three first rounds competed with the rejoin in one run, so timer delays counted fourfold until the first round (`dbd2a1a`, "Allow for a busy host in the
  congestion window and the first round"). The machine then idled for 4 s, and time still lapsed once. The factor was removed.
- `/metrics?totals=true` had no effect at first, because public endpoints parse no query. A heap profile showed the 3,000 series.

Reading the code found that a node kept the last bundle of every opener, up to 150 MB at 1,000 members. Sessions now expire.

## What limits the rate

At 301 nodes and 3,000 bulletins/s, the log and the archive need about 1.8 GB/s of a disk that wrote 1.0 to 1.1. With the data in memory the group delivered
about 2,200 a second, with all processors busy: 25% checked the senders' signatures, 8% certificates, 8% time rounds and 9% served the streams.
A block with entries of most senders takes about 0.2 s of the whole machine in signature checks, and a bulletin needs 2.5 blocks. So a p99 of 600 ms is out of
reach at any rate without faster verification.

At 1,000 nodes a certificate alone takes 0.5 s of the machine, and signature checks are 60% of all processor time.

## The cost at 61 nodes

`f671126` against `55f0a97`, alternating, under the reference load. On the shared machine the p99 was 98, 111 and 110 ms against 146, 124 and 125.
On a machine that ran nothing else it was 202, 163, 169 and 126 against 279, 172, 136 and 136, and followed the waits for the host's processors.
Processor use was equal on both. The runs show no difference beyond their noise, but cannot exclude one of 10%.

## Not done

- A relay on a busy host could send no block from the start of a round, and senders could discount the time in which they had no trusted time.
- Only a quorum needs to verify the bundle and the echo certificate, which would save a quarter of the checks, at the price of a second step when a member is silent.
- A change of relay costs n² term requests, about 2 s of this machine at 1,000 nodes.
- A node that rejoins under load holds the unmerged locks of each answer separately.

## With distributors and forwarded time rounds

Neither change helps one machine, whose limit is signature checks. Other jobs ran beside these runs. `large-steady.toml` had a p99 of 1.5, 2.2 and 2.5 s at `1002d6a`, alternating with
1.6, 3.2 and 2.6 s at `25b9450`. With 1,000 nodes `1002d6a` was not ready after 120 s, and `25b9450` after 85 s. In three more starts of the latter, nearly all nodes voted
after 45 to 50 s, and time then lapsed while the opening entries were certified.
