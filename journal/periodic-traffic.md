# One periodic packet for each pair

## Problem

At 61 nodes, each received about 320 packets a second that belong to no block: the lag poll's requests and replies, pings and pongs, announcements and
heartbeats ([peer-path.md](peer-path.md)). Four timers sent them, each with its own period. A packet costs a wake-up and two system calls, whatever it holds.

The floor follows from failure detection. A peer is unreachable 1.5 s after its last byte, so each direction of each pair needs a packet well within that time.

## Options

Only the chosen ones were built. The others were rejected by calculation.

| Option | Packets a node and second | Result |
| --- | --- | --- |
| A request and a reply each second, for poll and ping together | 120 | Heartbeats are still needed between them. |
| One packet a second each way, which echoes the peer's nonce | 60 | An answer is up to 2 s old, of the 2.5 s by which a node may lag. A stall of 0.5 s makes a node unreachable, where it took 0.75 s. |
| Votes in certificates as evidence of liveness | | They show nothing of the pair's own connection, and an idle group has none. |
| **One packet each 0.67 s, with heights dated by trusted time and a symmetric ping** | 90 | Chosen. |

- **The lag poll needs no nonce.** An announcement states its sender's earliest time, and the receiver ages it against its own latest. Requests remain for
  large groups, demands, a start, and announcements that are missing or old. A node with a wide interval therefore polls as before.
- **A ping needs no prompt pong.** The pong states how long it was held. The three ping rates and their thresholds are gone. Time became narrower, because
  every peer is now measured in both directions each 0.67 s, where an idle node used to ping each once in 3.3 s.
- **Heartbeats** start after 0.75 s. The transport's tick is half as long, so a peer is unreachable after 1.375 to 1.5 s, and no longer 1.25 to 1.5 s.
  The shortest stall that can make a node unreachable is then about 0.7 s, and was 0.75 s.

The messages stay separate, since each state machine must work without the others. The node only writes them together, so the count of messages in the metrics does not fall.

## Figures

`6f55b43` against `d61e5bc`, alternating, with `steady.toml` at 61 nodes on a virtual machine with 32 cores of an AMD EPYC that ran nothing else. On average 0.1 to 0.6 of its processors
waited for the host. The three changes were measured together. The idle figures include the harness's probes.

| Figure | Before | After |
| --- | --- | --- |
| Cores with `--rate 0` | 3.33, 3.17, 2.88 | 2.47, 2.50, 2.27 |
| Cores at 3,000/s | 22.7, 22.5, 23.1 | 22.4, 22.7, 22.8 |
| p50, ms | 101, 93, 86 | 86, 81, 82 |
| p99, ms | 237, 153, 140 | 125, 122, 119 |
| Width of `/v1/time` at 3,000/s, p99, ms | 1.75, 1.75, 1.74 | 1.17, 1.16, 1.16 |

In the clock's simulation, the p99 width under the worst of 18 behaviors fell from 1.72 to 1.10 ms.

## Where an idle group spends its time

The target for 61 nearly idle nodes is 1 core. These are single runs of 10 to 15 s with `--rate 0` and `perf record`, on a shared machine of the same kind, with IFMA.

| Run | Cores | Messages a node and second |
| --- | --- | --- |
| With the harness's probes | 4.9 and 6.1 | 750 |
| Without them | 3.6 and 3.3 | 330 |
| Without them, and with `GOMAXPROCS=1` | 3.1 | 340 |

The harness asks for `/v1/time` 300 times a second, and each answer takes 41 queries and 41 replies. So over half of an "idle" group's messages are the measurement's own.

Without the probes, system calls are 50% of the time. Go's scheduler, with its calls to sleep and wake, is 32%, its monitor thread 7%, reading and handling messages 24%, and the engine's timer, which sends the periodic packets, 13%.
The time rounds' signature checks are 2.6%, and signing 0.2%, so no change to signatures can approach the target. The cost is that of waking: 90 packets a second leave each node on 90 timer expiries, and as many arrive one by one.
[The later attempts](idle-cost.md) have their own entry.

## Wrong guesses

- The idle group was thought to take 9 cores. That figure was for 8 bulletins a second, whose blocks take two thirds of it.
- Cores under load were expected to fall. The relay sends its next block once the last is certified, so the saving became shorter cycles.
- A pong's own counter value first served as the next ping. `TestFaultsMoveBetweenMembers` then failed: a member that had altered its pongs got its own lie back after
  its repair, and served wrong time. The next ping is now a field of its own.
