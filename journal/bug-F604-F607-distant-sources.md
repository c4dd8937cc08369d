# F604 to F607: distant and lossy sources after the samples for every statement

**Found by** a model-run check of [that change](bug-K80-F556-F558-samples-for-every-statement.md), with four processes on a busy virtual machine, and one closed-loop client at each.
Times of sources are round trips. Each cell is a median of one or two runs of 8 to 18 s.

| | Case | Before that change | With it | Now |
| --- | --- | --- | --- | --- |
| F604 | Publish, all sources 100 ms away | 278 ms, from its journal | 605 ms | 344 ms |
| F604 | `/v1/time`, the same | 2 ms, from its journal | 189 ms | 125 ms |
| F605 | Publish, one member killed and one source 400 ms away | 9 ms | 2.4 and 6.9 s, with a 504, and unready members | 1.4 s, no refusal |
| F606 | Longest publish, one member killed and one source with 10% loss | 71 ms | 871 ms | Unchanged |
| F607 | Attestation beside exports with `prove_complete`, all sources 300 ms away | 640 ms | 1.8 s, and 11 to 26% refused | 640 ms, no refusal |

**Cause of F604 and F605.** A loaded publish takes three cycles: the block in flight, its echo and its confirmation. Each waited for a query that began after its block.
Only one query was in flight, and the polls and checks started the next just when the last had released the votes. So each cycle took two round trips.
A block that arrived during that wait did not even request its sample until it ended.

**Cause of F607.** Each tick waited for a sample while any checkpoint was open, and the attestations share the ticks.

**Fix.** Three further clients of a remote server send overlapping queries, a quarter of a round trip apart. They only add results: the polling goroutine still takes every request, and alone judges the source.
Each block requests its sample at once. Checkpoints are signed by a goroutine of their own, with the time from after the sample. The earlier time did not cover the heads that were delivered during the wait, which a faulty collector could have named.

| Option | Result |
| --- | --- |
| A reply that arrives after the block | It can have waited in the socket through the freeze. |
| No sample at a member whose source is among the `f` slowest | It would end F605, but its vote and those of `f` faulty members then certify an early stamp. Not built. |
| Overlapping queries also repeat an overdue one | The longest publish of F606 fell to 277 ms. But they took a rate limit's tokens from the next poll, and `TestQueriesOnDemandBackOffFromASilentRateLimit` failed. |
| Overlapping queries whatever the polling goroutine has lost | A server that allowed one query in each round trip caused a backoff, and so votes without a sample. |
| **Overlap only while no query is overdue, and earlier losses are repaid** | The table above. |

**Cost.** A server 100 ms away gets 28 queries a second under load in place of 11, and up to four sockets and NTS sessions. So one that bans between those rates now bans (F556). Sources on the host get no further query.

**Still open.** F605: while `f` members are down, one distant source sets the group's pace, and at 400 ms the relay changed 11 to 13 times in 15 s, since the other members do not know that cause.
F606 is [since fixed](bug-F606-lost-queries.md).

**The pairs of runs.** That of K2 held: freezes under wide sources and staggered repairs gave the same refusals as before the comparison of the counters. Faults of single counters were not tried.
That of F556 holds for a node that knows only its server. It says nothing about the waits behind a query in flight, which were avoidable.

**Tests.** `TestDistantSourceDelaysACallByAboutOneRoundTrip`, `TestOverlappingQueriesGiveNoSampleFromBeforeAFreeze`, `TestOverlappingQueriesCauseNoBackoff`,
`TestOverlappingQueriesLeaveThePollsOfARateLimitedSource`, `TestOverlappingQueriesPauseAfterAFailure` and `TestTickTakesNoSampleWhileACheckpointWaits`.
