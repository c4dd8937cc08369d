# The order across senders

**Problem.** One member published `halt`, and a second later another published `resume`. A third node, wiped and started from a checkpoint, served `resume` first.

| Path | Cause | Test |
| --- | --- | --- |
| Start from a checkpoint or a closing | Each sender's last two links were stored above all skipped ones, and a quiet sender's are old. A failed lookup of ids also fetched the member's own links first. | `TestWipedNodeServesAHaltBeforeItsCorrection` |
| Catch-up and rejoin after a crash, partition, wipe or restore | Live blocks delivered the senders that had no gap, and one supplier chose the order of the rest. | `TestCatchUpDeliversAHaltBeforeItsCorrection`: 16 of its 24 cases fail without the fix |
| Closed epochs, skipped history | One supplier chose the order, and moved a link to the end of its run by omitting its certificate. | `TestFaultySuppliersCannotChangeTheOrder` |
| Repairs, index rebuilds | None: a link keeps its ordinal. Only if several links lose record, row and index entry is the order among those guessed. | By reading |

**Rule.** A node that is not live merges the chains by `stamp.latest`, and takes a link only while it has the next link of every sender that has one (`internal/linkorder`).
A checkpoint or a closing says which senders have one. In the open epoch the node asks a quorum for their confirmed heights, and takes each sender's `q`-th smallest.

| Option | Why not |
| --- | --- |
| Sort at read time | A cursor is a position in the stored order, and a stream cannot take back what it has sent. It [remains for history that is stored out of order](bug-K60-stored-order-is-kept.md). |
| Keep the supplier's order | Nothing proves it, and honest peers have histories in the wrong order. |
| Wait for the lag poll | It counts a reply only once that is delivered, and needs the rejoin. Both would wait for the held links. |
| Ask for certified heights | A faulty sender certifies a link with an old stamp and falls silent. Its confirmation needs the vote of the node that waits for it. |
| Hold live blocks too | One all-to-all round for each block. |
| A batch names its sender's delivered heights | It would also cover a live node, without latency, but changes the signed formats, and a faulty sender's false heights need a voting rule. |
| Treat each run as one link | A supplier moves any link by omitting its certificate. A write cannot end inside a run, so the node fetches such a run again, and joins it once an honest peer lacks the certificate too. |

**Wrong guesses.** Ending the hold at the next periodic poll raised the p99 of the first two seconds between three simulated sites from 110 to 423 ms. With a demanded poll it is 111 ms.
`TestMemberOnSlowDownlinkCatchesUpUnderLoad` then failed, and the hold seemed to blame. But over ten seeds, 7 and 13 members caught up in 6 and 1 runs without the hold, and in 6 and 4 with it.
The cause is the limit on outdated reply times ([F311](bug-F311-expired-fetches-saturate-a-downlink.md)): without it all 20 runs catch up within 19 s.

**Cost.** Simulated catch-up of 13 MB, one run each, before and after: 34.1 and 34.1 s (7 members, 500 kB/s), 10.4 and 9.4 s (25, 2 MB/s), 2.0 and 2.4 s (25, 10 MB/s),
49.9 and 44.1 s (61, 500 kB/s), 11.0 and 12.5 s (61, 2 MB/s).
A catch-up needs a quorum, where one peer sufficed. Links that no peer supplies delay those of other senders [until a quorum has denied them](bug-K70-lost-link-blocks-other-senders.md).
With 4 processes and 222,000 bulletins on one shared machine, a wiped node answered a full search after 3.9 and 4.1 s from a checkpoint (the third release: 4.3 and 4.1 s, with `resume` first),
and after 2.2 s without one (2.2 s). The runs were not alternated.

**The limit on reply times** now waits up to `(f+1)` × 5 s while the member stays behind `f+1` peers. That passes the test's seed, and no other was run.
It lets the attack of [F294](bug-F294-outdated-reply-time-delays-fetches.md) last that long after one late honest reply.

**A deadlock between skipped senders and old claims.** The fetcher kept a peer's oldest claim until it had reached all of it. A large queue skips the senders that are ahead,
so that claim stayed unreached, while the merge awaited a link or a confirmation that only a later claim had. No fetch left. Now a fetchable claim replaces one that is not.

**Needless stalls.** A large queue also skipped the sender whose next link would have ended a short run. Each such stall cost `f+1` replies, which filled the queue further.
A sender whose links are all merged is now fetched, while the merged links take at most `targetSize`. Runs that overlap for longer still stall, one sender at a time.
