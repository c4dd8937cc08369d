# Cheap blocks

Problem: with two phases, `steady` had a p50 / p99 of 33 / 58 ms, where a skeleton without trusted time, an index or fault handling had 22 / 31. The skeleton
had gained 20 to 32% from one event loop, so the guess was that hand-offs between goroutines explained the rest. They do not.

Figures are in ms, for 61 nodes and 3,000 bulletins/s unless stated, on one virtual machine with 32 cores of an AMD EPYC without AVX-512 IFMA, and one ext4 disk.

## Method

A patched build wrote a timestamp at each step of each block, and of a fifth of the batches, at every node. Runs differ by 10 to 20%, so all nodes switched between the variants every 0.5 or 1 s within
a run of 12 to 25 s. A variant's latency runs from the sender's queue to the slowest node's stream, without the first second. Its p99 rests on few cycles, and differs by 10 ms between runs.

## Where the time goes

Medians after the block's departure, before the changes:

| Step | The 41st node | The last | The 41st, at 100/s | The 41st, on a memory file system |
| --- | --- | --- | --- | --- |
| The block has arrived and is forwarded | 2.2 | 4.9 | 1.6 | 2.2 |
| Decoded and verified | 3.0 | | 2.2 | 3.0 |
| The engine has stepped, and the write starts | 3.2 | | 2.6 | 3.2 |
| Synced | 5.4 | 8.2 | 4.1 | 3.2 |
| The vote is signed | 5.5 | | 4.3 | 3.8 |
| The relay counts it | 6.0 | | 4.7 | 4.3 |
| It has verified the votes | 6.5 | | 5.1 | 4.8 |
| **The next block leaves** | **6.7** | | **5.4** | **4.9** |

A bulletin waits 3.2 for its sender's vote, and is in a block after 6.2. The first node has stored its delivery after 21, the last after 29, and that one streams it after 30. On a memory file system that is 22.5.

All nodes work on a block at the same moment, so threads queue for processors although a third of the host idles on average. Of the busy time, signature checks take 21%, Go's scheduler and monitor thread 14%,
sockets and TLS 13%, the log 7%, streams 7%, the engine 6%, decoding and hashing 5%, the harness 4% and the collector 0.6%.

In a cycle with a node later than 15 ms, that node has waited for its sync in half of the cases, and for the block in most others. A collection or a checkpoint of its own was seldom under way.

## Changes

| Change | Gain by itself | Kept |
| --- | --- | --- |
| The relay verifies votes in groups of eight as they arrive | From the quorum to the verdict 0.25 in place of 0.55, in each of three cycles | yes |
| A sender submits up to three small batches in a cycle at once | At 500/s: p50 22.0 against 23.6, and intervals 1.9 narrower. At 3,000/s, ten runs: between 3.9 better and 6.4 worse, better in six; intervals about 1.2 narrower | while cycles are under 10 ms |
| Every batch leaves at once | 33.9, 30.2, 28.8 against 34.7, 29.9, 30.0. The further signatures lengthen the cycle by 0.3 | no |
| A `timerfd` wakes the engine at its deadline | 7 nodes, 1,000/s, memory file system, a shared host: 9.1 against 10.6. With 61 nodes the sync hides the wait | yes |
| The caller writes up to 12 copies, with any number of processors | At 100/s: 18.3 and 16.7 against 19.0 and 18.5. At 3,000/s: 34.3, 30.4, 29.3 against 34.7, 29.9, 30.0, and 35.3 against 32.8 with the kept changes. The last node syncs 0.3 to 1.4 later | no: it delays the slowest node under load |
| No scrub, as a bound on its cost | p99 57, 43, 48, 48 against 59, 52, 54, 59. It takes 10 ms of each second in one step | no: it finds damage |
| The scrub in ten steps of 1 ms | One run: 35.3 / 63 against 35.1 / 75. Three on a starved host had a worse p50 | no: unproven |
| The relay verifies votes on the goroutine that read the last one | Under 0.1 in a cycle | no |
| A voter starts the write for a block's certificate before it verifies the fresh links | 0.1 to 0.3 in a cycle; no visible gain in latency | no |
| `GOMAXPROCS` 2 | 35.6, 30.1, 29.6 against 34.7, 29.9, 30.0 | no |
| `GOMAXPROCS` 1 except at the relay | 38, 36, 37. On a memory file system 21.6 against 22.5 | no |
| A scheduler slice of 0.2 ms | The last node has the block 1 ms sooner, and the cycle is 0.3 longer | no |
| `SCHED_BATCH` for all nodes | 30.6, 27.3, 31.1, 31.4 against 31.9, 30.1, 32.4, 30.8. With the caller's writes, at 100/s: 13.7 against 18.5 | no |
| Go's monotonic clock for the peers' budgets | Not measured. Their reads of the raw counter are about 1% of the processor time | no: tests stop the counter |

`SCHED_BATCH` keeps the nodes that a forwarder wakes from preempting it. That helps only where nodes share a host, and elsewhere it would make a node wait behind other programs.

## Stamps

Under this load a stamp ends too early for at most 2 of about 400 blocks, and with a disk the median vote waits neither for its round nor for a stamp's end. A margin of a sixteenth of the stamp window in place of a quarter
makes intervals 1.0 to 1.4 narrower. But with 20 members absent the relay needs the very arrival that it predicts, and 7 of about 350 blocks missed in place of 1. That is in the p99, so the margin stays.
Where a sync takes under 2 ms, the margin bounds the cycle: a ready vote waits for the stamp's end.

## Wrong guesses

- **That one loop would gain a fifth or more.** From the end of the verification to the start of the write takes 0.2 ms, and from the sync to the vote 0.1. One processor for each node removes nearly all
  wake-ups, and gains 4% where no sync blocks it. A block is already read, forwarded, verified and stepped on one goroutine.
- **That submitting at once saves half a cycle.** It does only on a host with spare processors. On this one, more batches mean more signatures at every node.

## Not built

The relay could send small blocks to all members itself, which saves a hop of about 0.8 ms in each of a lone bulletin's three messages. But 60 copies of a certificate take 2 ms at 1 Gbit/s.
