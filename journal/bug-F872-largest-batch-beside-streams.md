# F872: large batches and streams refuse each other far below the memory limit

Found by a tester of the fix of [F745](bug-F745-limits-of-clients-add-up.md), on four real nodes. It is narrowed, and open beyond 2,500 connections.

**How it showed.** With 500 live streams and 1,500 idle TLS connections, a batch of 16 MiB got 429 at each of four attempts, in both runs, at a peak RSS of 140 and 145 MiB.
No retry can succeed while those clients stay. Before that fix it was admitted, at 176 MiB. Conversely, while one publisher uploads two such batches slowly, the node serves only 73 streams.

**Cause.** A live stream is charged as a stalled one, with 96 KiB, and a large body three times from its header on. Neither yields unless it stalls.

**Options.** Only the first was tried.

| Option | Drawback |
| --- | --- |
| Reserve one batch of 16 MiB in place of 4 MiB | It adds 36 MiB to the worst case of F745, which is already above 256 MiB. |
| Charge a stream fully only while its write blocks | A blocked write that finds no memory must close a subscriber that has paused only briefly. |
| Charge a body three times only once it has arrived | It helps the streams beside slow uploads, and not the batch. |

**Change.** Large uploads have a reservation of 8 MiB, in place of 4. A batch of 16 MiB then fits beside all 512 streams and 2,500 TLS connections, and one of 7 MiB whenever no other large one is in progress. By calculation, F745's worst case grows by 12 MiB.
On real nodes the case above is admitted, at 177 MiB. Clients that fill all limits took 219 MiB before, and 219 and 226 after. A reservation of 16 MiB removed the bug, and took that load to 302 MiB, so it was not kept.

**Test.** `TestLargestBatchFitsBesideLiveStreamsAndIdleConnections` requires the admission beside 2,500 connections, which failed before. It is marked for 4,000.
