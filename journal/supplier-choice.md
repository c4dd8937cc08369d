# The choice of a supplier

**Problem.** The fetcher had a mean reply time, a reply time for each peer with two rules for its expiry, proven peers, a penalty for false claims and a backoff.
Each closed one attack, and three stayed open: [F294](bug-F294-outdated-reply-time-delays-fetches.md), [F311](bug-F311-expired-fetches-saturate-a-downlink.md) and [F345](bug-F345-pushed-links-keep-honest-suppliers-unproven.md).
All came from times that a faulty peer can raise. On a busy machine, 44% of the fetched links were also copies ([K180](bug-K180-refusals-during-catch-up.md)).

**Rule.** A peer can delay bytes, but it cannot show a higher rate than the downlink has. So the highest rate of useful bytes is an estimate that no liar lowers.
It gives the timeout, and each peer's own rate gives the order. A reply is judged against its request, so neither a push nor a faster copy takes its credit.
A peer that has failed needs no penalty, since a fetch to it delays only others that have.

| Simulated, one seed | Before | After |
| --- | --- | --- |
| 13 MB, 61 members at 500 kB/s, and at 2 MB/s | 44 s, 12.5 s | 37 s, 9.1 s |
| Copies of links of 256 KiB at 400 kB/s, 61 members | 1.6 | 1.3 |
| 4 MB behind a load of 30% of 200 and 300 kB/s, 7 and 13 members | Never caught up | 62 to 74 s, 38 to 41 s (16 seeds) |
| 60 replies of 120 ms, and of 400 ms, past 20 silent peers | 8.3 s, 25.9 s | 7.7 s, 24.6 s |

Over 41 seeds the last row has medians of 8.0 and 24.8 s and maxima of 10.1 and 30.4 s, against 7.5 and 24.5 s without faults.

| Option | Why not |
| --- | --- |
| Different parts from different peers (not built) | Parts by sender repeat every block's certificate, and each supplier decodes every segment. Parts by height need a buffer for reordering, and a silent peer still blocks its head. Neither says when a part is late, which was the cause of all three bugs. |
| An equal share of the member's time for each peer (not built) | It needs no measure of usefulness, but lets `f` silent peers take a third. The test allows 15%. |
| A timeout for each peer, from its own last reply (not built) | Each peer that was never asked costs one copy: 60 MiB for a gap of 20. |
| A backoff that doubles the estimated timeout | A few silent peers in a row took 46 s for 24.5 s. It doubles the least timeout instead. |
| A backoff that ends with any reply | With 7 members on a slow downlink all peers were always asked, so no reply showed a rate: 6.1 copies. It ends only with a rate, as in Karn's rule. |
| The size of a reply from all links above its request | A late reply can repeat megabytes that others have delivered, and so raise the timeout. Only new links count. |
| No rate from a link whose other claimants are still awaited | It left 7 members on a slow downlink with too few samples: 2 of 16 seeds missed the limit. Now only a peer's first reply is awaited so. |

**Speed.** Fetches stay serial. One catch-up of 1,000,000 bulletins among 4 nodes took 6.1 s on a shared machine. By its profile, the suppliers read for 2.9 s of that, and the member
indexes for 1.7 s on one goroutine. Three suppliers' shares allow 48 MiB/s. So overlapping fetches alone would not reach 500,000 bulletins/s.

**Limit,** by reading. If the only honest reply so far was slow, a faulty peer can delay one fetch by a third of the maximal lag, plus 20 µs for each byte of the recent replies.
