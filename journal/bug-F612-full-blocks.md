# F612: valid batches of faulty senders fill the blocks of honest relays (open)

**Found by** a [model-run check](most-harmful-behavior.md), which also gives the symptoms and the cause.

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

**Test.** `TestValidBatchesOfFaultySendersAtMostDoubleTheLatency` is marked.
