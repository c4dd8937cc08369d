# The cost of an idle group

## Problem

61 nodes without bulletins took 3.3 cores with one open stream each, and 5.1 under the harness's probes. The target is 1 core. It is **missed**: they now take 4.4 with probes. Without them, the gain is within the noise.
[Signatures are 3%](periodic-traffic.md#where-an-idle-group-spends-its-time). The rest is mostly wake-ups, and the cold caches that follow each.

All figures are from virtual machines with 32 cores of an AMD EPYC. Counts are from `perf stat` on a shared one, whose processor times vary by a fifth between runs.

| For each node and second, before the changes | Without probes | With them |
| --- | --- | --- |
| Processor time, ms | 55 | 90 |
| Context switches | 800 | 1,135 |
| Writes | 290 | 720 |
| Packets of announcements, each way, by calculation | 90 | 90 |
| Packets of freeze checks, each way, by calculation | 82 | 500 |
| Expiries of the engine's tick, and of all other timers, by calculation | 50 and 55 | The same |

The other writes are time rounds and their inventories, digest comparisons, repeated term requests, source polls and HTTP.
With probes, the scheduler and its poller were 29% of the time, socket writes 19%, and TLS reads 12%. No periodic task but the engine's exceeded 1.5%.
About half of all system calls read the raw counter, but they were 3% of the time.

## Options

| Option | Result | Kept |
| --- | --- | --- |
| A freeze check writes its queries in turn, and stops once the replies suffice. Replies, announcements and votes are written by their own goroutine | About 32 queries of 41. Messages fall by 14% with probes, and by 9% without. Where a round trip exceeds `f` writes, all 41 leave | **yes** |
| Periodic loops end at the multiples of their period | About 30 fewer expiries. Beside the next option, context switches were 446 to 596 in three runs, against 566 in one without it | **yes** |
| An engine without locks, claims, proposals or demands ticks every 80 ms (`c48c1a5`) | Context switches fall from 741 to 566 | no, see below |
| The engine's timer is a timerfd alone, so the runtime's monitor thread sleeps through the ticks | Context switches fall from 603 and 708 to 534 and 562 | no: the poller runs only when a run queue is empty, and the effect on a busy host was not measured |
| Query `f+1` peers, and the others after a timeout | Not built. It halves the messages, but one silent peer then breaks the promise of one round trip | no |
| Confirm progress lines with the pongs of the announcements | Not built. A pong is held for up to 0.67 s, so nearly every freeze would begin inside a check, which cannot detect that | no |
| All peers announce to one receiver at the same trusted time | Not built. It would save most of 90 wake-ups, but the pings would queue behind each other, and widen trusted time | no |

The two kept options, `bef977f` against `3f76f81`, alternating, in runs of 8 s with probes on a machine that ran nothing else. Its processors waited for the host
for 13, 82 and 300 s before, and for 5, 22 and 22 s after, so only the first run of each compares fairly.

| Figure | Before | After |
| --- | --- | --- |
| Cores with `--rate 0` | 5.17, 6.71, 8.70 | 4.42, 4.77, 4.44 |
| `/v1/time` there: latency, p50, ms | 1.25, 1.67, 4.69 | 1.44, 1.54, 1.45 |
| `/v1/time` there: width, p99, ms | 2.10, 8.03, 15.6 | 2.31, 2.49, 2.49 |
| Cores at 8/s | 7.27, 7.63, 9.24 | 6.35, 6.39, 6.36 |
| p50 at 8/s, ms | 15.9, 20.0, 29.9 | 14.7, 15.6, 14.9 |
| p99 at 3,000/s, ms | 104, 111, 129 | 59, 73, 82, which failed the scenario's expectation |

Writing in turn thus adds about 0.2 ms to an answer of `/v1/time`, and to its width. The gain under load is not established. The first and third options together, against `726bf92`,
had a p99 of 135, 55 and 92 ms against 115, 80 and 65, with one such failure on each side. They took 4.37, 4.14 and 4.01 cores with `--rate 0`, against 5.49, 5.14 and 4.85.

**The longer tick** changes the simulator's random draws, and four of its tests then fail at their fixed seeds. One of them, `TestGroupKeepsTimeAndDeliversAfterADropInBandwidth`, fails for
4 of the seeds 1 to 8 without the change, and for 2 with it. The other three were not analyzed. The change can return once the system passes them at any seed.

## The floor

Failure detection needs 90 packets each way, and an open stream 64 to 82 more. At the measured 0.2 ms for each received packet, with all other work, that is about 2 cores.
One core therefore needs slower failure detection, or receivers that wake once for many packets.

## A lone bulletin

Times in ms from the arrival of the request, at 8 bulletins a second. Each cell is the median over about 38 bulletins of the median node, and of the last.

| Event | ext4, shared by all | Memory file system |
| --- | --- | --- |
| The first block leaves | 0.8 | 0.7 |
| It arrives | 1.6, 2.6 | 1.6, 2.6 |
| The second block leaves | 2.6 | 2.5 |
| It arrives | 3.7, 5.5 | 3.4, 5.2 |
| The lock is synced | 6.5, 7.7 | 3.9, 5.7 |
| The vote leaves | 6.7, 8.0 | 6.7, 8.0 |
| The certificate leaves | 7.5 | 7.5 |
| It arrives | 8.9, 10.8 | 8.7, 11.0 |
| The record is streamed | 11.2, 12.5 | 9.2, 11.7 |

The second vote waits for the sync and for the end of the stamp, which here take equally long. That end is the predicted arrival, plus a quarter of `stamp_window`, and a voter passes it one width of trusted time later.
With a sixteenth in place of the quarter, the vote left at 4.5 and 6.1 ms on the memory file system, against 6.9 and 7.3. Its effect on missed stamps under load was not measured, so the quarter stays.

## Wrong guesses

- A faster disk was expected to shorten a lone bulletin by both syncs. The wait for the stamp hides the first.
- The threads that spin were suspected of the latency. `GOMAXPROCS=2` gave a p50 of 12.6 ms, as 4 does, and 1 gave 19.6, in single runs.
