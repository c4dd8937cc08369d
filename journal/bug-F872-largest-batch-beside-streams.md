# F872: large batches and streams refuse each other far below the memory limit

Found by a tester of the fix of [F745](bug-F745-limits-of-clients-add-up.md), on four real nodes. It is open.

**How it showed.** With 500 live streams and 1,500 idle TLS connections, a batch of 16 MiB got 429 at each of four attempts, in both runs, at a peak RSS of 140 and 145 MiB.
No retry can succeed while those clients stay. Before that fix it was admitted, at 176 MiB. Conversely, while one publisher uploads two such batches slowly, the node serves only 73 streams.

**Cause.** A live stream is charged as a stalled one, with 96 KiB, and a large body three times from its header on. Neither yields unless it stalls.

**Options, none of them tried.**

| Option | Drawback |
| --- | --- |
| Reserve one batch of 16 MiB in place of 4 MiB | It adds 36 MiB to the worst case of F745, which is already above 256 MiB. |
| Charge a stream fully only while its write blocks | A blocked write that finds no memory must close a subscriber that has paused only briefly. |
| Charge a body three times only once it has arrived | It helps the streams beside slow uploads, and not the batch. |

A smaller batch is admitted, and one below 4 MiB has a reservation.

**Test.** `TestLargestBatchFitsBesideLiveStreamsAndIdleConnections` is marked.
