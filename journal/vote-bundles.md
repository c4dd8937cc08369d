# Votes in bundles, and the data path of large groups

Problem: the relay read one packet from every member for each block, and another for each certificate that left alone. Through a tunnel, [a packet costs it up to 150 µs](block-trace.md).

## Is the relay the bottleneck?

The simulator charged only uplinks, so it got one processor for each host: 5 µs a message, 4 a signature, 8 an item of a block, 1 ns a byte, and a variable cost for each packet
(`go test ./internal/testkit/sim -run LatencyOnSeparateMachines -v -members 1000`). These are p50 / p99 in simulated ms at 3,000 bulletins/s, of one seed and 0.4 to 0.6 s each:

| Members | Uplinks, a packet | Direct votes | Bundles | The relay's packets for each block |
| --- | --- | --- | --- | --- |
| 301 | 8 Gbit/s, 15 µs | 55 / 63 | 55 / 63 | 325, 145 |
| 301 | 1 Gbit/s, 15 µs | 74 / 92 | 73 / 87 | 336, 162 |
| 301 | 8 Gbit/s, 60 µs | 137 / 207 | 62 / 73 | 425, 162 |
| 1,000 | 1 Gbit/s, 15 µs | 177 / 234 | 193 / 229 | 1,113, 254 |
| 1,000 | 8 Gbit/s, 60 µs | 540 / 757 | 181 / 252 | 2,199, 203 |

So it is where packets are costly, and only there. The 2,199 are a feedback loop: a relay that is late with the receipts sends repairs, and each causes another receipt. With bundles, 1,000 members
are bound by the least time between two blocks, 50 ms. Up to 100 members votes stay direct: at 61, [the hop and the wait would cost over half of the gain](block-trace.md), and slow one machine.

## Design

| Question | Choice | Reason |
| --- | --- | --- |
| Levels | One: the root's child collects its whole branch | At 1,000 it then reads about 100 packets. A second level would add a hop and a wait. |
| When a bundle leaves | After a sixteenth of the time since the block arrived, and at least half the slack | A third of the members may be silent, so it cannot wait for all. The wait scales with the cycle. |
| A faulty collector | A vote travels only with its receipt | The root's repairs then are the negative acknowledgment, and its choice of parents the defense. Voters need no timer. |
| Forged votes | An HMAC for the root on each reply | Otherwise a collector could have a voter ignored for an invalid signature. |
| Submissions | Direct | A collector could censor them, and their payloads would travel twice. They are about half of the remaining packets. |
| Receipts on arrival for a new tree | Not in a large group | A vote without its receipt must go directly, so two blocks a second would cost `n` packets each. |

The last choice has a price. With 333 members that drop or corrupt copies and a new tree, the slowest of 60 blocks takes 40 to 104 ms in the tree's own simulation, where it took 22 to 39. The usual time is 15.

A faulty collector can drop one reply of each bundle. Each loss doubles a cycle if the quorum needs every honest vote, and moves only that member: 39 of the first 60 blocks were slow at 1,000 members.
The root cannot blame the collector, since the faulty members below an honest one can cause the same receipts.

## 301 nodes on one machine

Profiles of 5 s on a shared virtual machine with 32 cores of an AMD EPYC, so only the shares are reliable.

| State | Result | Largest costs |
| --- | --- | --- |
| Before | 24 to 32% of 3,000/s accepted | The lag poll 18%, and 35% for 120,000 packets a second, mostly its own and those of freeze checks. Signatures 3%. |
| A collected poll, sampled freeze checks, bundles, blocks of up to 2 MiB | 73% of 2,000/s | 7 of the first 14 blocks missed their stamps, and were sent again. The profile is flat: checks of signatures and payloads 10%, sockets and TLS 15%, the store 11%, streams 9%, Go's scheduler 8%, time rounds 6%, garbage collection 5%, decoding 4%, the engine 7%. |
| Blocks sized by their links, and stamps predicted from the size | All of 3,000/s, with a p99 of 8.4 s | Other jobs had over a quarter of the machine. Page faults 8%, half of them from the growth of the archive's buffer. The disk wrote 920 MB/s. |

On an idle machine without IFMA, the p99 at 3,000/s was 16.8 s, and 9.2 s with a tree of three levels and a first log of 4 MiB. That variant ran second in both comparisons, on a fresh machine, so it was not kept.

Wrong guesses:

- **That the senders' signatures matter.** They are about 3%, so a certificate that stands in for them would gain no more, and none was built.
- **That nearly every bulletin is its own batch.** A sender already waits for its vote: a block of 800 kB had 279 links. Only the blocks after a miss had up to three for each sender.

Two small costs grew with the square of a size, and are removed: the relay sorted its verified votes after each group of eight, and a node compared whole digests to find each link in its certificate.
