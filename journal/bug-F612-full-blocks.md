# F612: valid batches of faulty senders fill the blocks of honest relays (partly open)

**Found by** a [model-run check](most-harmful-behavior.md), which also gives the symptoms and the cause.

## Two attempts on real nodes

Each row is one run of `fill-blocks`, of 6 to 15 s, at 61 members and 3,000 bulletins/s. All have the fix of F613, and every attempt
was undone. Times are in ms, and steal in core-seconds.

| The relay | Refused | p50 | p99 | Changes | Steal |
| --- | --- | --- | --- | --- | --- |
| Today's rotation | 4% | 535 | infinite | 25 | 5 |
| A: gives turns in ascending order of each sender's bytes in the last second | 11% | 590 | infinite | 24 | 6 |
| A and B: while several senders have over 128 KiB queued and more are light, the former share 64 KiB of each block | 24% | 1,630 | infinite | 24 | 58 |
| The same | 1 request | 597 | 1,517 | 24 | 7 |
| A and B, where a new relay knows the light senders from its predecessor's blocks | 0 | 72 | 1,154 | 21 | 6 |
| The same | 0 | 68 | 458 | 24 | 5 |
| That B with today's rotation | 28% | 534 | infinite | 21 | 1 |
| The same | 5 requests (503) | 104 | 985 | 21 | 7 |

**Why A fails.** Full blocks carry about 15 MB/s on this machine. An equal share of what the light senders leave is about 650 kB/s for each
of 21 senders, and the busiest honest one needs 550. It is throttled, complains, and with the liars' complaints replaces the relay, which
lowers the capacity further. With A, three simulator tests of relay changes and stalls also missed their limits. One of those does so
with half of the other seeds without A.

**Why B was not kept.** Between changes of relay it holds blocks near 120 KiB, with a p50 of about 60 and a p99 of about 95. With A and B, `batch`
delivered 202,800 bulletins against 204,400, and `burst` had a p99 of 949. But it has two faults:

- After a stall the busiest honest sender has a backlog too. In the run with 28% it was refused to the end. By reading, it then shares the 64 KiB with 20 liars.
- By reading, a liar that keeps at most 128 KiB queued is not limited, and five of them still fill a block.

**A bound.** Twenty liars that copy the busiest honest sender's traffic add 11 MB/s, and no rule that sees only traffic can tell them from it.
The relay must then carry nearly full blocks, or refuse that sender. So a fix needs cheaper full blocks, or a rate for each sender that the
members agree on. `sender_bytes_per_second` is such a rate, but the same for all, and far above these figures by default.

## The third attempt, which was kept

**Cause.** In the simulator, refusals follow from 2 to 5 changes of relay a second, which halve the capacity or worse. The cycles of full blocks
exceed what the members allow, light senders wait for the rotation and report an omission, and with the liars 11 such complaints end a term.
Each successor starts with its predecessor's block size, and with all windows submitted again.

**Fix.** Three rules of the relay. None changes a message.

- For 30 s after a term of under `AnswerWindow` with large blocks, small batches get 160 KiB of a block. Shorter cycles carry as much there.
- The shortest queues below 32 KiB get their turn first, in up to half of a block, while cycles are short.
- A bulk batch costs its sender one further turn for each 80 KiB.

Each row has simulated runs of 4 or 5 s at 61 members and the reference load, with 20 liars that withhold their votes and frame the relay. The figures
are the longest waits of an honest bulletin for its batch, in seconds, for different seeds. A node refuses from 2 s on.

| Links | The liars' batches | Before | After |
| --- | --- | --- | --- |
| 1 Gbit/s | Twelve of 31 KiB | 2.9, 3.7, 3.9 | 0.3, 0.4, 0.6, 0.7, 1.2, 1.4 |
| 2.7 Gbit/s | The same | 1.0, 1.5 | 0.2, 0.4 |
| 8 Gbit/s, with twice the processor time for a byte | The same | 2.7, 3.0 | 0.3, 0.7 |
| 2 and 2.7 Gbit/s | Three of 254 KiB | 1.7 to 2.4, five of six above 2 | 0.7 to 2.4, two of six above 2 |
| 1 Gbit/s | Three of 256 KiB | Not run | 3.0 to 3.8 |

If those 20 senders vote and do not complain, they get 19.0 MB/s against 19.5 before with small batches at 2.7 Gbit/s, and 8.4 against 3.2 at 1 Gbit/s.
With bulk batches they got the same or more in four runs.

| Option | Why not |
| --- | --- |
| Only the first rule | No refusal either, but more changes than before, for the light senders' omissions. |
| Only the second | Waits of up to 3.5 s. |
| Attempt A with the first rule | Waits of 1.4 to 2.1 s, since the busiest honest sender ranks behind the liars. |
| The lower limit for bulk batches too | Honest senders of the greatest bodies fell from 27 to 7 MB/s. |
| Start-time fair queueing of bulk batches | With the credit that it needs, the busiest sender waited 9.5 s on links of 7 MB/s. |
| The shortest queues first with long cycles too | On links of 7 MB/s, the other senders had the relay replaced more often. |

**Still open.** The p99 is 0.2 to 1.4 s, and the relay changes one to three times a second. Liars with the greatest bodies still cause refusals. The bound above holds.

**Tests.** `TestValidBatchesOfFaultySendersCauseNoRefusal`, whose case of the greatest bodies is marked, `TestShortTermWithLargeBlocksReducesTheLimitOfSmallBatches`,
`TestShortQueueWaitsForNoRotation` and `TestBulkSenderWaitsForTheBytesOfItsLastBatch`. `TestValidBatchesOfFaultySendersAtMostDoubleTheLatency` is marked.

## The partial fix on real nodes

On an idle machine with 32 cores, `fill-blocks` ran for 20 s at 61 members and 3,000 bulletins/s, in turn with the parent commit. The parent refused 39, 17 and 9% of the publishes, and the fix 12, 4 and 18%.
Those ranges overlap, so three runs show no gain. `large-bodies` kept its p99 of 91 to 107 ms, and `batch` delivered 179,000 to 204,000 bulletins in 6 s before, and 207,000 to 210,000 after.
