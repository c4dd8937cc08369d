# The slowest node

Problem: at 61 nodes and 3,000 bulletins/s on one machine, the first node has stored a delivery after 21 ms and the last after 29, and the p99 is about 58 ms against a target of 40.
[Half of the late cycles](cheap-blocks.md) wait for a sync. The guesses were the disk's other writes, hand-offs between goroutines, and the cost of the code.

## Method

`steady` ran alone on a virtual machine with 32 cores of an AMD EPYC without AVX-512 IFMA, and one ext4 disk without a journal. All nodes switched between the variants every 250 ms, in a varying order, within runs of 28 s.
A bulletin counts for the variant of its scheduled send, unless that was in the first second or near a switch. In the three runs below, the host withheld less than 3 s of processor time.

## Changes

Each cell has p50 / p90 / p99 in ms. The first two runs are of a build with profile-guided optimization. One variant's p99 rests on a few cycles, and differs by 10 ms by chance.

| Variant | Run 1 | Run 2 | Run 3 | Kept |
| --- | --- | --- | --- | --- |
| None | 32.3 / 43.8 / 65 | 31.3 / 43.2 / 62 | 30.6 / 40.2 / 52 | |
| The commit yields its thread to the stream that it has woken | 33.6 / 45.5 / 60 | 30.0 / 37.1 / 49 | 30.2 / 39.1 / 52 | no |
| A freeze check asks 25 peers in place of 41 | 33.4 / 47.2 / 59 | 30.4 / 41.2 / 54 | 29.3 / 38.5 / 48 | no |
| A timer slack of 50 µs for all threads but the runtime's monitor | 33.6 / 45.1 / 56 | 32.1 / 42.2 / 57 | 31.5 / 39.7 / 51 | no |
| An empty goroutine follows each writer, so that another thread can take the writer at once | 32.9 / 46.7 / 63 | 30.7 / 38.8 / 57 | 30.6 / 38.5 / 46 | no |
| No scrub, no renewal of `ORIGIN` and no sync of the audit log, as a bound | 32.1 / 39.8 / 49 | 29.9 / 40.3 / 66 | 30.1 / 38.1 / 50 | no: each is a promise |

**Profile-guided optimization** gains nothing. With a profile of all 61 nodes, the p50 / p99 of whole runs was 32.9 / 60 and 31.1 / 57 against 30.9 / 56, and the user time 2.22 and 2.23 times the system time against 2.19.
It doubles the time of a build, and was not kept.

A quarter of the size for the archive's writes, log files that have their full size from the start, and an archive that is never synced ran only on a host that withheld 22 to 174 s. No difference showed through that noise.

## What the disk does

In 28 s the group wrote 14.4 GB in 756,000 requests, with 76,000 flushes. That is 4.6 times the bodies, where batches need 2.4: a small block's certificate and its padding weigh more. About 2 GB are the zeros of the log's growth, which ends.
Each node has about 150 commits a second, against three other periodic syncs and a checkpoint every 1 to 4 s.

## Bursts

Each run had two bursts of 10,000. These are the median latencies of their bulletins in ms, without the bursts that [met a change of relay](bug-burst-after-a-change-of-relay.md) and took over a second at the median.

| Variant | p50 of each burst | Kept |
| --- | --- | --- |
| None | 701, 717, 601, 608 | |
| Log files with their full size from the start | 690, 685, 612, 643, 587, 625 | no |
| The archive is never synced, as a bound | 545, 594, 567, 692, 615 | no |
| Both | 712, 590, 557, 652, 581 | no |
| Blocks of 1 MiB | 677, 704, 709, 731, 668, 679 | no |
| Data on a memory file system | 781, 704, 765 | |

So the disk's other writes are about a tenth of a burst. A sender's batch waits for the certificate of its previous block, so the blocks of one burst never overlap, and each passes through the tree and the verification in turn.

## Wrong guesses

- **That goroutines hand a block from thread to thread.** A goroutine that wakes another and then blocks leaves it its own thread. By the code, a block therefore needs four wake-ups of a thread: one for the socket, and one
  for each of the sync's three device requests. Only the inode's write could go, and only [where the file system allows it](block-trace.md).
- **That a stream reads its records back from the disk.** It reads the archive's buffer in memory. The copy and the parse are 0.6% of the processor time, and the digest and the JSON 2.3%.
- **That allocation has a few large sources.** It is 6.7% of the time, and the largest caller has 0.5%.
