# F611: a relay that holds only bulk batches

**Found by** a model-run check. A faulty relay that held each batch of 32 KiB or more for 0.88 s made 61 members refuse 28 to 31% of the
reference load, with no complaint. [The runs are here](most-harmful-behavior.md).

**Cause.** A sender timed no flight of 32 KiB or more, and a witness allowed one 0.5 s more, whatever the relay did meanwhile.

## Fix

- A sender times every flight, also one that was proposed while an earlier batch was timed.
- A flight gets one more cycle for each 64 KiB of its size. A bulk one also gets one for each 256 KiB of the relay's blocks during the wait,
  since an honest relay leaves bulk data queued only while its blocks are full. A witness adds at most the former 0.5 s.
- On slow links, or with cycles of 61 ms or more, a block of any size may be full. Bulk flights have their former timeouts there.
- One sender with omitted bulk entries ends a term beyond the witnesses' common budget, once the term has lasted 0.5 s (longer in large groups).
  It pays from its own budget of two changes and one a minute. A sender no longer pays for a change that the common budget covers.

These are runs of `hold-bulk` of 8 to 10 s at 61 members and 3,000/s, with the data in memory and other work on the 32 cores. Steal is in core-seconds.

| Option | Refused | p50, ms | p99, ms | Changes | Steal |
| --- | --- | --- | --- | --- | --- |
| Only time every flight | 8%, 18% | 328, 565 | infinite | 6, 9 | 47, 5 |
| Also end further terms for entries of any size that stay undelivered for 120 ms more | 0 | 54 | 1,042 | 15 | 7 |
| The same for bulk entries only, and a cycle for each 128 KiB | 24% | 491 | infinite | 7 | 1 |
| Without the further 120 ms, and only one sender pays | 0, 0, 16% | 77, 85, 193 | 1,222, 1,356, infinite | 19, 22, 9 | 2, 18, 101 |
| **The same with a cycle for each 256 KiB again** | 0, 0 | 32, 49 | 370, 1,137 | 14, 21 | 1, 5 |
| That with the fix of F613, which makes honest relays harder to frame | 0, 0 | 37, 34 | 422, 210 | 8, 5 | 8, 3 |

In the first row a faulty term lasted about 250 ms. But faulty terms and framed honest ones emptied the common budget within 1 s, and the next
faulty relay stayed. Its victims relayed for themselves, which did not carry their load, and their self-proposals stopped the witnesses.
The second row failed `TestCensoredSendersAreServed`: with 20 censors in a row, each change interrupted senders that relayed small batches for themselves.

With the second and the fourth option, `censor` had a p99 of 186 and 457 ms (steal 1 and 57), and `starve-victims` of 148 and 99 ms. Earlier they had 598 and 688 ms on a quiet host.
No sender reported the relay in traced runs of `batch`, `large-bodies` and `burst`. `medium-bandwidth` failed before and after, with 300 and with 87 and 124 unknown outcomes.

## Cost

Messages and formats are unchanged. Faulty senders that can make their own bulk entries fail at an honest relay can end more terms: at most two a second, within their budgets.

## Still open

- The p99 of `hold-bulk` misses 110 ms. The liars also frame honest relays, win a third of the draws, and then hold batches for 250 to 500 ms in each term.
- Longer cycles have larger blocks, which excuse more of a wait. With cycles of 40 ms and the fourth option, a faulty term lasted 2 s, and the run refused.
  By reading, a faulty relay gets the same by filling its blocks with its accomplices' batches. Counting only one turn of each sender would bound that, and was not built.

## Tests

`TestRelayThatHoldsBulkBatchesIsReplaced` has six such relays in a row. `TestBulkFlightIsLateUnlessTheBlocksAreFull` and
`TestRelayWithAFullBulkClassIsNotBlamed` protect honest relays, and `TestOmittedBulkEndsOnlyAFewMatureTermsBeyondTheBudget` bounds the changes.
`TestBatchesOfEverySizeTimeTheRelay` replaces a test that required a bulk batch to be untimed.

The marked test is `TestRelayThatHoldsBulkBatchesAtMostDoublesTheLatency`. One held batch of the busiest sender raises the p99 of the next 0.6 s from 27 ms to 252 to 272 ms, with four seeds. It does not cover the 429s with longer cycles.
