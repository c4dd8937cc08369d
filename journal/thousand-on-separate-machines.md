# 1,000 members on separate machines

Question: do 1,000 members deliver 3,000 bulletins/s, at which p99, and on how few machines? One machine of 32 cores cannot answer it: 301 members saturate it at that load,
and the copies for 1,000 alone need about 48 cores. The simulator gives a p99 of 230 to 250 ms with one core for each member, but has no store, API or kernel.

Plan: 16 members on each of 63 machines of 8 cores, which is half a core each. Then fewer machines if that has slack.

## First run

At `5bb9dd42`, on virtual machines without IFMA, whose traffic passes through a tunnel with a round trip of 3 ms and about 100 MB/s for each machine. Several machines lost much processor time to other tenants.
One run of 15 s **failed**: p50 6.8 s, and 9% got 429. Two members on the machine with the most steal time had not caught up a minute later. No answer was wrong.

- The median machine was 45% idle. A bulletin cost 1.0 MB and 94 messages in total, and the median node had 164 MiB.
- That is 48 MB/s into and out of each machine, and its forwarders send much more. With one block in flight, three levels of ten copies need 90 MB/s at each forwarder just to keep up. This is a calculation, not a trace.
- Members voted 14 s after the start, but could publish only after 36 s.
- On the same machines, 63 members had a p50 of 93 and a p99 of 260 ms.

## Second cluster

Question: where does a block's time go, and do overlapping blocks or a narrower tree end the backlog? It depends on the tunnels, which no simulation here has.

125 virtual machines of 6 cores, with a trace of each block at the relay, and counts of messages by kind. Under load the median machine lost about 10% of its time to other tenants, a tenth of them over 35%, and the worst 55 to 74%.
Which ones did changed between runs. Runs on fewer machines omit those that had lost most. Each row is one run at 3,000 bulletins/s, with the changes of the rows above. No checked run had a wrong record or time.

| Run | Machines | Change | Result |
| --- | --- | --- | --- |
| 10 s | 125 | | 44% accepted. Cycles of 410 to 580 ms, a change of relay after 6 s, and then a stall of 38 s. |
| 12 s | 125 | Predictions without the width of time, a stamp window of 200 ms, drawn finishers | **Passed**, with no refusal or change. Cycles of 160 to 210 ms. Publishes took 699 / 1,783 ms at p50 / p99, but the slowest member 7.2 / 9.6 s. |
| 12 s | 68 | Up to three blocks in flight; not kept | 38% accepted. With 15 members on a machine, this does not show the effect of the overlap alone. |
| 60 s | 125 | A stall limit of 2 s, a cap on the prediction | 83% accepted. Cycles of 180 to 320 ms for 36 s, then three changes. The first came a minute into the term, when a challenge is due. Members on a machine with 74% steal time fell behind for good. |
| 60 s | 100 | A challenge needs a greater gain | No change of relay, and 1 missed stamp in 366 blocks. A cycle took 139 ms in the median, and 496 at p99. **Its answers and latencies are unchecked:** the cluster was released before the check had ended. |
| 60 s, 333 mixed liars | 100 | | 0.7% accepted, 6 changes of relay. |
| 60 s, ten machines lose power for about 20 s, and one is then cut off for 9 s | 100 | | 82% accepted, with 2 changes of relay around the cut. The 110 members had not caught up 40 s after the load. |

**The guess of the first run was wrong.** A block of 1 MB reached the median voter in 150 to 260 ms, and tunnels carried up to 400 MB/s. So no other tree was tried. These were the causes:

- **Voters waited for the stamp.** Trusted time is 100 to 400 ms wide here, against 25 to 40 ms at 301 members, and a stated arrival includes that. The samples of the start, when it was widest, set the next 32 rounds:
  560 ms were predicted where 190 were needed. The relay's longest recent wait for a processor was added on top, for half a minute after a spike.
- **A change of relay costs seconds.** Complaints and requests are over a million messages, and the senders then submit about 100 MB of entries and locks to the new relay. Its first blocks took 1 to 4 s, so it was often replaced too.
- **Every member became a finisher.** With locks of hundreds of senders, the first of each member's timers expired at once: 357 members sent their own certificates to all, 9.5 GB in 5 s.
- **At a start, the first term began once `f+1` members could vote.** Its first block got no quorum, and senders relayed for themselves for the next 50 s.

**What still limits it:**

- A delivery needs the end of the stamp, so the width of time and the predicted arrival, and about three further cycles of waiting. At a width of 110 ms that is over 600 ms, by calculation. Narrower time rounds come first.
- Latency counts the slowest of 1,000 members, and a member that gets a third of its machine's time does not keep up.
- Once most members lag by 10 s, the direct polls and surveys are 1 to 2 million requests in 5 s, and keep them lagging.
- The liars offered 6 to 8 GB/s of floods, of which the median machine received 30 to 50 MB/s. A faulty relay's direct blocks took over a second, and each change cost as above.
- After the power loss, lock replies grew to 2.6 GB in 5 s, and backfill messages to 140,000 a second. [The catch-up was the cause](bug-K230-faults-at-a-thousand-members.md#why-the-returning-members-did-not-catch-up).

## The cost of one bulletin

At 3,000 bulletins/s with a mean body of about 610 bytes, summed over all members. Processor time is that of the nodes, on different hardware in each column.

| | 63 members, separate machines | 301, one machine | 1,000, separate machines, the run of 12 s |
| --- | --- | --- | --- |
| Messages, of which several can share a packet | 22 | 20 | 44 |
| Bytes | 64 kB | 262 kB | 1,041 kB |
| Processor time | 8 ms | 11 ms, saturated | 58 ms, with steal time |
| Votes in a proof's certificate, by calculation | 3.5 kB | 17 kB | 55 kB |

In the steady minute at 1,000, 17.5 of 39 messages were the freeze checks of time requests, 9 were backfill messages, and 6.5 were envelopes and replies.

The backfill messages fit the search for past checkpoints: they had about 20 bytes, and came in single bursts of 1,000 from one member after another. No log of a new group has a checkpoint before the last midnight, so each member asks all others once.
Those 2 million messages were spread over the first 100 s, in which every run took place. They are now spread over `n²` × 2 ms, which is 1,000 a second by calculation.

## Third cluster

Questions: does the steady minute pass with every answer checked, which the second cluster left open? And what is the p99 of `byzantine-mixed` at 61 members when no member shares its processors, against the third release?
One machine cannot show the latter, since its members compete for them. Plan: 61 machines of 4 cores for that, and then 100 of 6.

**61 members.** Three pairs in turn gave a p50 of 112, 97 and 114 ms against 97, 106 and 115, and a p99 of 318, 557 and 345 against 179, 1,294 and 295. So the gain on one machine does not carry over.
The intervals are half again as wide. Untested guess: with a round trip of 4 ms and jittery hosts, trusted time is wider than the 8 ms of `stamp_window`, so blocks miss their stamps or voters wait for them, as at 1,000 members.

**1,000 members,** at `37c4219`, one checked minute, **failed**. 99.9% were accepted, with no change of relay. Publishes took 818 / 2,010 ms at p50 / p99, and `/v1/time` was 280 ms wide in the median.
A bulletin cost 34 messages, 1.0 MB and 53 ms of processor time. No record or time was wrong. But three members on one machine fell behind in the first 20 s, and had not caught up a minute after the load,
so the latency to the slowest member is infinite. Their logs were not kept. The highest node had 342 MiB.

## Fourth cluster

Question: do a linear change of relay and the corrected catch-up let 1,000 members deliver beside 333 liars, and after a power loss? The floods and the backlog depend on real links and disks.

Single runs of 1,000 members on 100 machines, at 3,000 bulletins/s. All three **failed**.

| Commit | Run | Result |
| --- | --- | --- |
| `09d25bd2` | `byzantine-mixed` | 3 of 59,864 accepted. Its trace showed that leaves ignored repairs. |
| `c2ae3eb7` | `byzantine-mixed`, 30 s | 584 of 89,554 accepted, with 7 changes of relay. Blocks of 0.7 to 1.8 MB reached the median voter after 0.4 to 1.1 s, and their quorums took 1.5 to 2.7 s. The last relays needed 15 to 20 s for short cycles. |
| `c2ae3eb7` | 60 s, in which a tenth lose power for 13 s | 99.4% accepted, no change of relay, and cycles of about 110 ms. Publishes took 534 / 4,490 ms at p50 / p99. Only 3 of the 100 were voting 100 s after their restart, and members on three other machines stayed behind too. |

The simulator had predicted first quorums of 0.5 to 0.6 s beside 333 faulty forwarders, which there send no floods. [The causes](bug-K230-faults-at-a-thousand-members.md) are in the bug's file.

## Fifth cluster

Question: does the corrected budget of a supplier let members catch up under load? Its fault appears only at this size.

One run at `50d78779` with a trace, on 100 machines, **failed**. A tenth lost power for 10 s. Of their 100 members, 90 voted again after 30 to 95 s, against 3 before, and the others not before the end.
95% were accepted, with one change of relay and refusals from the third second on. Publishes took 615 / 5,499 ms at p50 / p99. A bulletin cost 73 messages, 1.2 MB and 66 ms of processor time.

- A restarted member's fetch took 116 ms in the median, and 363 at p90. Its reply had only 67 links in the median, while the merge queue held thousands. The queue stalled in 3 of 20,559 replies.
  So the size of the replies is the next limit. Why they are small was not traced.
- The check of durability failed for one of 100,772 reads: a restarted node answered 503 `catching_up` for a record that it had streamed. That node served its other reads.
  The read was of the first sender, so it probably timed out in the wait for the comparison at the start. The response's text was not kept.
