# Slow links and distant sites

## Problem

`low-bandwidth.toml` failed: 2 to 612 publishes got 503 or 504 ([the earlier attempts](relay-draw.md#wrong-guesses-about-the-election)).
The figures below are from traces of blocks, time rounds and the bytes of each message kind, at 61 nodes and 1 MB/s. Unless stated, they are single
runs of a shortened scenario on an overloaded 32-core machine. By mistake those ran at the lowest priority, so only their mechanisms are reliable.

## Options for a block's copies

| Option | Link time of a block of `B` bytes | For 64 KiB, and 256 KiB | Verdict |
| --- | --- | --- | --- |
| The tree, as it was | `16B` | 1.0 s, 4.2 s | Measured: 1.46 s for 60 kB, of a lifetime of 1.5 s |
| Copies one after another, as in the first release | About `12B` to a quorum | 0.8 s, 3.1 s | Not built. It has no margin, and a large body never arrives. |
| Chunks that are forwarded as they arrive | `8B` | 0.5 s, 2.1 s | Not built. The relay's eight copies remain. |
| Stripes through several trees | About `3B` | 0.2 s, 0.8 s | Not built. Every stripe needs its own repairs, and liars hold a third of each tree. |
| **Reed-Solomon shards** | `3B` and 38 kB | 0.24 s, 0.82 s | Measured: 204 ms for 82 kB, and 281 ms for 109 kB. They need no receipts, repairs or learning. |

Shards take 3,600 messages for 60, so fast links keep the tree. They were not measured on fast links, where they would also relieve the relay's uplink.

## What else failed, in the order found

| Step | 503 | 504 | What the trace showed next |
| --- | --- | --- | --- |
| Before | 96 | 48 | About 30 finishers at once, each with 60 direct certificates. Their timers had been set while the links were fast. |
| Shards, and finishers that wait longer | 10, 39 | 0, 0 | 20 time rounds a second, of 1.2 s each. A round that takes over a third of a second starts the takeovers, which slow all rounds. |
| Slow links count as a busy host for time rounds | 19 | 0 | 3 rounds a second. But small blocks of 40 ms filled every uplink with shards' headers, and one forwarder missed five rounds in a row. At the drop, repairs had tripled the relay's backlog. |
| Idle time after small blocks, and repairs that allow for the links | 125 | 99 | The steady state was sound. At the drop, a block of 60 kB blocked its forwarders and expired. |
| Forwarders omit such a block, and the relay repeats it in shards | 0, 0, 20, 81 | 0 | A replaced relay added 900 kB of shards, supplies and probes to its backlog. Two more runs had failed before the drop. |
| A member whose probe is overdue forwards nothing | 0, 0, 8, 436 | 0 | Whole scenario, normal priority. Only the relay and one other member lost time, behind up to 123 kB, to which the relay had added shards and a further block. |
| The relay repeats a block only after a prompt measurement, and adds no other | 0, 0, 0, 15, 314, 1,197 | 771 in the last | Six whole runs on a machine of their own, whose host was busy in four. These were not traced. Two defects would explain them: one low result ended the slow state, and a relay with an older, fast result never probed again. |
| Slow links count as fast only far below the threshold, and the relay probes in long cycles | 0, 111, 0 | 0 | Three whole runs on the shared machine. In the second, a block of 92 kB expired with the previous certificate in it. All members then fetched from the few that were ahead, and the relay queued 5 MB of replies. |

**The scenario therefore does not pass reliably.** Replies to fetches ignore the speed of the links, which is the next thing to change.

`go test ./internal/sim -run AfterADrop -v` has the same drop. Its uplinks are strict queues, which is the worst case for time messages.

| Bodies after the drop | Before: bulletins in 10 s, oldest batch, samples of 1,000 without time | After, in three seeds |
| --- | --- | --- |
| 64 KiB | 369, 9.2 s, 59 | 1,068 to 1,083, at most 1.9 s, none |
| 256 KiB, or 20 members that drop shards | With 256 KiB: 115, never delivered, 651 | 568 to 960, at most 4.9 s, 51 in one of six runs |

The left column had a body of 64 KiB in the tree at the drop, and the right one 32 KiB. With 64 KiB, which makes a block of about 90 kB, three seeds of eight still had
up to five members without time for a moment. A round is up to 0.67 s old at the drop and the next takes 0.4 s, which leaves about 1 s for a backlog.
The simulation also showed that a sender that missed its certificate retried only after 12 s, so the first retry now comes within 3 s.

## Wrong guesses

- **That the finishers' timers can follow the present timeout.** Liars raise that timeout, and then delayed the finishers: two tests of totality failed. The timers now start again once, when the links become slow.
- **That a member may wait for any round that it has seen open,** as above 100 members. With 2 s of validity, a member that the round excluded lost its time. It now waits only after it has its path.
- **That a pause as long as the block's own time is harmless.** Small batches beside bulk data took 1.46 s instead of 0.42. Long blocks leave the links idle anyway, so only short ones cause a pause.
- **That one proportional rule can size blocks.** Without the factor 3/4, four blocks in a row had a bulk batch.

The relay's limits by backoff and by the probe are gone. The limit after an overdue block stays: without it, 206 kB followed a blocked block of 60 kB.
The senders' limit after fruitless terms stays too, since a faulty peer can report a slow link as fast.

## Three sites

A bulletin crosses between sites ten times: to the relay, three round trips to the voters, one to the sender, and out to the readers. At a round trip of 15 ms that is **75 ms**,
before four syncs and three cycles of work. One machine needs about 12 ms of work for a cycle, so its floor is about 115 ms, above the scenario's 100. All sites are equally good for the relay.

| Simulated, 61 members, syncs of up to 3 ms, no processor time | p50 | p99, ms |
| --- | --- | --- |
| At most four batches without an echo certificate | 98 | 119 |
| **Batches that the distance explains do not count** (`TestLatencyBetweenThreeSitesIsNearItsFloor`) | 97 | 109 |

The next rows are from an earlier form of that simulation, whose p50 and p99 were 105 and 110.

| Option | Result | Verdict |
| --- | --- | --- |
| Overlap one round trip of a cycle, and not one and a half | The same. With syncs of 10 ms: 89 to 119 blocks a second instead of 181, at a p99 of 143 to 161 against 151. | Kept |
| Forwarders only at the root's site, and delays less the member's round trip | The same at 15 ms, with 140 needless repairs a second. At 40 ms the p50 fell from 260 to 239. | Not kept: the tree's own learning suffices at 15 ms |

In `three-sites.toml` no blocks overlap at all: its delays begin with the load, and the estimate of the distance needs a minute to rise.
Commit 5938d90 used the present round trip instead. On one 32-core machine, whose processors waited for a busy host, that **doubled** the latency: 462 / 1,284 ms against 238 / 363
(single runs of 9 s). Those processors bind, so more blocks only queue. It was taken back. Overlap has not been measured on separate machines.

## Bursts

Single runs of `burst.toml`, shortened to 6 s, on a 32-core machine. Runs in which the host was busy took up to 6 s and are omitted, which leaves one run of the variant.

| Variant | Last bulletin, ms | p50 of the next second, against about 72 |
| --- | --- | --- |
| As it is | 1,022, 1,070 and 1,019 | 228 to 236 |
| At most three large batches of one sender in a block, and no overlap of full blocks | 1,115 | 146 |

The variant trades the burst's time against the others', and was not kept on one run. The target of 500 ms is below [the disk's limit](bulk.md#roofline): 420 MB are written 2.4 times.
On a busy host, runs of 8 s had a p99 of 166 ms for `steady`, 247 for `large-bodies` and 242 for `byzantine-flood-relays`.

## With paced replies to fetches

At `614fbf1`, three runs of `low-bandwidth.toml` in a row pass on a quiet 32-core machine, with stalls of 374, 889 and 848 ms and at most one change of relay.
