# The commit path, live streams and publishing

## Problem

At 61 nodes and 3,000 bulletins/s on one machine the group used 24 of 32 cores, so processor time set the latency. In a profile of the whole
system, commits took 10%, checkpoints 2%, live streams 6%, the rest of HTTP 7%, and the runtime's monitor thread 6%.
[store-commit.md](store-commit.md) has the log's design.

## Method

The machine, a VM with 32 AMD EPYC cores, had a load average of 45 to 250 from other jobs, and runs at 61 nodes mostly collapsed on every build.
So the builds ran *at the same time*, each as `quorate-harness run --nodes 10 --rate 1500 --duration 14s` under `perf record`.
A share is of that run's samples. These are single runs, and no latency at 61 nodes was measured.

## Changes

| Change | Gain by itself | Kept |
| --- | --- | --- |
| Raw system calls on the API's sockets (`6ab65ef`) | Monitor thread from 9.6 to 8.2%; nodes from 4.40 to 4.31 cores | yes |
| Short lists by sender in place of the log's map, and no maps in a commit's check (`f7b8bd9`) | Encoding from 1.9 to 1.2%, the check from 0.3 to 0.2% | yes |
| Streams read into reused buffers, and a lone stream skips the line cache (`c43c3fa`) | Streaming from 4.9 to 4.0%; median peak RSS from 71 to 65 MiB, with the previous row | yes |
| Votes leave before the archive append (`12c67a0`) | No processor time. By the 61-node profile the append is 12 ms a second at each node, so up to 0.25 ms of a 20 ms cycle. | yes |
| The three previous rows together | Nodes from 4.31 to 4.17 cores | |
| `pwritev2` with `RWF_DSYNC` for write and sync (`095cadf`) | 4.17 to 4.08 cores, and 2.24 to 2.26 with 4 nodes at 100/s: within the noise. The fault tests would not cover it. | no |
| The same call through io_uring (`4b0ddce`) | Monitor thread from 9 to 3%; 4.27 and 4.94 cores against 5.50 and 6.08, without the kernel's workers. p50 45 and 37 ms against 35 and 34, and equal at 100/s. | no |
| The heap on huge pages, by `madvise` on a freed ballast | 4.16 against 4.08 cores | no |
| A timer slack of 250 µs | Monitor thread from 9.1 to 7.4%. It delays every timer. | no |

**Wrong guess.** The sockets looked like the main cause of the monitor thread's polling. But one blocking call in each cycle restarts it, and a commit
always makes one. io_uring avoids that, at the price of two more wake-ups in each sync, and container runtimes often forbid it.
`fca2322` slows the monitor thread directly.

**Votes first.** After a sync the engine may assume that its deliveries are readable: it opens a window for ids that it looks up, and answers
fetches. A second confirmation would have split those actions in the engine and the simulator. A lock held over the votes would deadlock with any read under the engine's mutex.
So the append is a function that runs once, called by the first reader or else by the commit.

## What remains

**A sync** is three device requests in a row on this ext4 without a journal: the frame, the inode and a flush. The inode is written only for its
modification time, which an unprivileged process cannot keep from changing. Those requests cost more than the encoding.
At 25 nodes, about 6% of the commits held only certified links, with no vote or delivery that waited for them.

**The first second** after a jump to 3,000/s, at 13 nodes, by half seconds:

| Share of samples, % | 0 s | 0.5 s | 1 s | 2 s | 4 s |
| --- | --- | --- | --- | --- | --- |
| Page faults | 7.3 | 4.1 | 3.0 | 2.7 | 0.9 |
| Garbage collection | 3.6 | 0.6 | 2.2 | 0.8 | 0.5 |
| Stack growth | 1.9 | 0.3 | 0.4 | 0.2 | 0.2 |
| Checkpoints and log growth | 0 | 2.7 | 0 | 0 | 2.1 |

So it is new memory, not the log, and no single allocation has more than a tenth of the faults. Touching the heap at the start would help
only a benchmark, since the runtime returns an idle heap. Nothing was changed.

**The highest rate.** Four nodes at 30,000/s for 10 s wrote 2.35 times their archives. In a traced run one node wrote 196 MB of log,
168 MB of archive, 6 MB of lock snapshots and 5 MB of index. Up to 24 MB of that log are the zeros of its growth, which ends. So a long run approaches 2.1,
and only an archive that refers to the log's payloads can go below 2. That would also keep payloads that are never delivered, and was not built.
It would not reach 30,000/s at 61 nodes either: a node of ten used 26 µs a bulletin on the loaded machine, and 32 cores allow 17.
No item in that profile exceeds an eighth. The largest are streaming, with its two hashes, and new pages for the archive's page cache.

**A burst** of 10,000 spends about 50 ms in decoding and 20 ms in admission, by the same profile. The rest is [blocks](bulk.md).
Bursts and large bodies got no change of their own.

## The append leaves the commit

`BenchmarkCommitStages` commits one two-phase block of 12 bulletins at 61 members, with one waiting stream and warm caches. These are medians and p99 in µs from
the start of the commit, on tmpfs, so without the device: three alternating runs of 5,000 blocks, on 32 AMD EPYC threads at a load average of about 16.

| Design | Votes may leave | Commit returns | Last record streamed |
| --- | --- | --- | --- |
| The commit appends, and then wakes the streams | 13 to 15 / 65 to 74 | 44 to 52 / 210 to 272 | 62 to 71 / 393 to 421 |
| It wakes a goroutine and the streams before the votes | 35 to 36 / 157 to 215 | 35 to 37 / 176 to 230 | 92 to 97 / 690 to 777 |
| It wakes the streams after the votes, and the first one appends; a goroutine only if none waits (kept) | 13 to 14 / 63 to 69 | 24 / 88 to 94 | 59 to 62 / 343 to 398 |

The second row is from a busier minute, in which the first had 16 to 21, 54 to 68 and 74 to 95. A wake-up costs the waker about 11 µs in this VM, as much as
all the work before the sync, so it must follow the votes and happen once. The larger gain is not in the table: the append needs the archive's mutex, for which a commit
waited behind every search of the memtable. Now only the return of the commit after the next does.

**Wrong guess.** The store looked like a part of the unexplained milliseconds. All of it is 60 µs a block. The write and the sync of 12 kB add 183 / 375 µs on this
virtual disk, and `RWF_DSYNC` again gains nothing (184 / 365). The sync mark takes 4 / 20. A ring of decoded records could save at most the 4 µs in which a stream
copies and parses its links, and was not built. Inside the store a body is copied four times: to the log frame, the archive's buffer, and a stream's window and frame.
