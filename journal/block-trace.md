# A block, hop by hop

Problem: with confirmations, a bulletin took 64 to 80 ms (p50) on one machine and 117 ms on 61 machines of 2 cores. [The profile](block-path.md) was flat,
so the question was where a cycle waits. All figures are for 61 nodes and 3,000 bulletins/s unless stated, on AMD EPYC virtual machines (family 26) with other tenants.

## The trace

A patched build of `eba2716` wrote a timestamp at each step of each block at each node. On separate machines the clocks were aligned by the least delay in each direction.
Medians in ms, of one run each:

| Step | One machine | 61 machines | Floor |
| --- | --- | --- | --- |
| From the relay's block to a forwarder | 0.8 | 3.4 | 0.1; 0.6 through the tunnel |
| On to a leaf | 1.5 | 2.5 | The same |
| Forward and decode | 0.17 | 0.27 | |
| Verify 74 and 88 signatures | 0.44 | 0.56 | 0.35 at 5 µs each |
| State machine, hand-off, encoding | 0.36 | 0.51 | |
| Write and sync | 2.6 | 1.1 | See below |
| The 41st vote leaves, after the block | 7.1 | 9.0 | |
| The relay counts it | 7.9 | 13.8 | |
| Verify the votes, build the next block | 0.7 | 1.2 | 0.3 |
| **Cycle** | **8.6** | **15.0** | |

A bulletin took about seven cycles: 1.5 until its block, 4 for echo, the return to the sender, ready and confirmation, and 1.5 for the slowest node to get, sync and stream the last certificate.

**One machine is bound by its disk.** 61 threads that only write and sync at the same moment, with no quorate code, finish the 41st sync after 4.6 to 5.1 ms and the last after 5.8 to 6.2 ms,
for any size from 4 to 28 kB. Without the flush it is 1.9 ms, and `RWF_DSYNC` is no faster. So a cycle cannot be much below 6 ms there, and the four syncs of a lone bulletin take about 20 ms.
Syncing a second, clean file in place of the log saves the inode's write and 1 ms. That is durable only on some file systems, and was not built.

**Separate machines are bound by the relay's packets.** It receives about 105 in a cycle. Each costs about 90 µs in the node and 65 µs in the tunnel, so votes queue for 4.8 ms, and
the late ones delay the next block's copies. The cycle follows the count almost linearly.

## Changes

Runs of one variant differ by 20%, chiefly by who relays. So each node switched between the variants once a second within a run of 40 to 100 s, and the figures are the publish
latencies (p50 / p99 in ms) of each variant's seconds. "Shared" is 24 nodes at 1,500/s on one machine of 8 cores, three machines.

| Change | One machine, busy | Shared, p50 | 61 machines | Kept |
| --- | --- | --- | --- | --- |
| None | 75 / 107 | 98, 123, 83 | 112 / 171, and 117 / 177 | |
| Sign the batch right before the vote, not at the block | 71 / 105 | 90, 104, 72 | Not alone | yes |
| Timer slack of 1 ms | 74 / 104, on 15.6 cores against 17.4 | 75, 90, 59, with the previous row | 92 / 142 against 95 / 149 | yes |
| Timer slack of 250 µs | | 84, 92, 66 | | no |
| Timer slack of 3 ms | | 4% below 1 ms | | no: it delays repairs and overlapping blocks |
| The caller writes up to 12 copies itself | 82 / 225 | Equal or 8% worse | 106 / 163 against 112 / 171 | with at most 2 processors |
| Ready entries leave with the vote | 73 / 140 | Equal or 5% worse | 95 / 149 against 101 / 173 | if a sync is under an eighth of a cycle |
| Acknowledge only every third packet (`TCP_QUICKACK`) | 71 / 100 | Equal | 114 / 178 | no |
| Every batch leaves at once | 75 / 132 | | 118 / 182, in a run of its own | no |
| The batch leaves when the block arrives | 74 / 110 | | 13% worse | no |
| The relay delays its own sync by 1 ms | | | Equal | no |
| A fanout of 5 in place of 8 | | | 123 / 178, in a run of its own | no |
| `GOMAXPROCS` 2, or 1 except at the relay | 94 / 171 for 2 | 6% better for 1 | | no: exports and bursts need the threads |

The slack acts on the runtime's monitor thread, which sleeps 20 µs at a time while a thread is in a sync. In a virtual machine each such timer is an exit to the host.
[Earlier attempts](peer-path.md#the-monitor-thread-tried-and-removed) missed that a process can pass its slack through `execve`. At 16 nodes and 60 bulletins/s it saves 30% of the processor time.

Moving the batch exposed a fault. A small batch waited for a vote that follows a sync, so a relay whose blocks caused no sync could keep it unsigned, and no timer would have noticed.

## Wrong guesses

- **That acknowledgments are half of the relay's load.** They are half of its packets, and cheap.
- **That the machine is bound by its processors.** That was so before the faster signature checks. It now idles a third of the time, waiting for the disk.
- **That the first second is slow because of the product.** On a new virtual machine its p99 is 300 to 380 ms against 120. On one that has run before it is 127: the host backs memory at the first touch.

## Not built

Forwarders could bundle their children's votes, which would halve the relay's packets. It adds a hop and a wait, about 2.5 of the 4.8 ms that it saves at 61 nodes, and makes one machine slower.
A faulty forwarder could then drop votes too. It is the next thing to try for 301 nodes and more, where the relay receives five times as many.
