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
| Copies of links of 256 KiB at 400 kB/s, 61 members | 1.6 | 1.25 |
| 4 MB behind a load of 30% of 200 and 300 kB/s, 7 and 13 members | Never caught up | 75 s, 39 s |
| 60 replies of 120 ms, and of 400 ms, past 20 silent peers | 8.3 s, 25.9 s | 7.7 s, 24.6 s |

Over 41 seeds the last row has medians of 8.0 and 24.8 s and maxima of 10.1 and 30.4 s, against 7.5 and 24.5 s without faults.

| Option | Why not |
| --- | --- |
| Different parts from different peers (not built) | Parts by sender repeat every block's certificate, and each supplier decodes every segment. Parts by height need a buffer for reordering, and a silent peer still blocks its head. Neither says when a part is late, which was the cause of all three bugs. |
| An equal share of the member's time for each peer (not built) | It needs no measure of usefulness, but lets `f` silent peers take a third. The test allows 15%. |
| A timeout for each peer, from its own last reply (not built) | Each peer that was never asked costs one copy: 60 MiB for a gap of 20. |
| A backoff that doubles the estimated timeout | A few silent peers in a row took 46 s for 24.5 s. It doubles the least timeout instead. |
| A backoff that ends with any reply | With 7 members on a slow downlink all peers were always asked, so no reply showed a rate: 6.1 copies. It ends only with a rate, as in Karn's rule. |

**Limit,** by reading. If the only honest reply so far was slow, a faulty peer can delay one fetch by a third of the maximal lag, plus 20 µs for each byte of the recent replies.
