# Read scheduling, stalled clients and the cost of a request

All figures are from `go -C bench run ./cmd/overload` on a shared machine with 32 AMD EPYC cores and a load average of 15 to 65. They are noisy.

## Readers

**Problem.** An outside check stopped a group with 256 replays. Each stream was a runnable goroutine, and Go schedules them in turn with the
goroutines that vote and answer time rounds. The slots bounded the number of readers, but not their processor time.

`readers --only "500 replays" --duration 6s`, old and new alternately. The new binary also has the confirmation cycle, which raises both of its columns.

| Binary | p99 without readers | With 500 replays at two of four nodes | Read | Cores of a reading node |
| --- | --- | --- | --- | --- |
| `f8b9345` | 20, 21, 30 ms | All 3,027 bulletins refused or over 10 s late, in each run | 360 to 370 MB/s | 3.8 |
| `fcea83a` | 48, 32, 25 ms | None failed; 46, 44, 33 ms | 339 to 340 MB/s | 1.7 to 2.1 |

Two further runs, at a higher load, gave 50 to 67 ms (before the last change below) and 27 to 57 ms. The second misses "at most doubles".
Readers lost only a tenth of their throughput on a quarter of the processors. In the same change a stream stopped building a list of records; I did not measure that alone.

**Options.** Only the last was built.

| Option | Why not |
| --- | --- |
| A rate in bytes | A filtered replay or a proof costs much and returns little. |
| Threads with a higher nice value | They still hold one of the runtime's processors, and can be descheduled with the archive's lock. |
| One first-come semaphore | A live stream would wait for 500 slices. |
| Equal shares for each reader | A live stream at the peak load needs more than a 500th. |
| A budget for each class | The sum is no small bound, and an idle class's part is lost. |
| One slice at a time, four classes, a rank within each | Chosen. |

**Wrong guess.** A stream's rank was first its backlog in links. A subscriber that had just been served then had the lowest, and went first again:
with 500 live streams the p99 was 370 ms. A rank in whole MiB of archive makes them take turns: 126 and 103 ms.

**Shared lines.** A cache of parsed records in the store would still copy and encode for each subscriber. The API instead caches the encoded lines by
filter and start cursor. Subscribers that follow the same entries stay at the same cursors. I did not measure its gain alone.

**Remains.** With `GOMAXPROCS=1` the p99 rose from 37 to 80 ms, since the one processor went from 49% to 75% busy. A smaller share would fix that, and slow
exports and catch-up on such a node further. Four concurrent exports of 33 MB take 0.57 s where they took 0.16 s. Disk reads were only measured from the page cache.

## A slice for live streams

With one slice, a live stream waits whenever that slice's holder is descheduled or waits for the disk. `e482bcd` adds a second slice for streams
that have reached the end. It is charged to the same budget, and limited to one class's part. The load average was 80 to 260 in all runs below,
and the p99 *without* readers ranged from 38 to 577 ms, so they do not settle "at most doubles".

| Runs | Ratio of the p99 with 500 replays to that without |
| --- | --- |
| Before, at the same time as the next row | 3.5, 1.5, 1.4, 2.0, 0.6, 7.1, 14, 6.3, 2.4 |
| After | 1.9, 1.3, 0.9, 0.9, 0.2, 5.3, 11, 6.3, 2.5 |
| After; the readers no longer take the publishers' idle connections (`09812aa`) | 1.2, 1.5, 2.6, 2.9, 0.9, 0.7, 0.9, 7.7, 7.1, 8.6, 30 |
| The same, with the data on a memory file system | 1.3, 1.0, 1.4, 1.1, 1.6, 3.2 |

Where a timeline exists, a ratio above 5 is one stall of 0.5 to 1.3 s. In the first two rows such ratios came to both groups together, the phase without readers had
two stalls as well, and none occurred on the memory file system. That suggests the shared disk, but a probe of the disk saw no stall in six further runs, which had none either.

The other excess is in the first 0.25 to 0.75 s, while 1,000 readers connect. Later the worst latency of each 0.25 s is typically up to 1.5 times that without readers.
Accepting at most 4,000 connections a second did not remove it (114 to 131 ms in the first 0.25 s of three runs), and was not kept.
The readers share a process with the load generator, so part of it may be the benchmark's.

## Stalled clients

Connections, upload memory and slots had three limiters, and a client that did nothing kept its share of each. Short timeouts would end slow, honest
clients when nobody needs their share. So there is one kind of pool, which ends the longest stall only when it is exhausted. Progress counts in steps of
64 KiB, or one byte a second would defeat it. The first version cleared the stall on each write, so `100 Continue` hid a stalled upload; its test found that.

Connections without a token are limited by age, since such a client can keep asking for `/healthz`. In one run, 512 stalled streams took a node to 152 MiB.
With 8,192 unfinished requests without a token as well it had 169 MiB and answered `/metrics` after 2.7 s. With 8,192 idle authenticated connections in their place it had 201 MiB.

## The cost of a request

`limits`, two concurrent batches, as processor time and peak RSS of the node. The RSS was read, and [capped later](#an-enforced-limit).

| Batches | `f8b9345` | `fcea83a` | Cause |
| --- | --- | --- | --- |
| Retry of 10,000 short bodies each | 36 s, 1,293 MiB | 0.13 s, 61 MiB | Each id read and parsed its stored batch, and the result retained it. |
| Retry with 16 refs an item | 67 s, 1,311 MiB | 0.58 s, 158 MiB | The same |
| 2,048 headers an item | 51 s, 465 MiB | 5.2 s, 171 MiB | Each pass over a payload built and sorted a map for each bulletin. |
| 8 searches of those | 18 s | 1.2 s | The same |

Headers now stay in their encoding inside a node. A separate type for that would be cleaner than `Content`'s unexported field, but `Record`, the store and the API
would each need a second form. Decoding JSON still builds one map for each item, so such a batch costs four times a plain one.

### An enforced limit

A plain `RLIMIT_DATA` of 256 MiB ended node 0 in two of six kinds of request, in one at a peak RSS of 169 MiB. That limit counts mappings, and a node starts with
84 MB of them at an RSS of 22 MB; 32 MiB are one buffer of Go's `crypto` that is never touched. `limits` now sets the limit to 256 MiB plus that difference.
It then still counts heap that the runtime has returned, so it is stricter than RSS. All six kinds passed twice, with peaks of 85 to 172 MiB.
A cgroup, which also counts socket buffers, was not tried.
