# K80, F556, F558: what the sample for each block left open

**Found by** model-run checks of [the first fix](bug-K80-common-freeze.md#a-sample-for-each-block). Figures are from four processes on a busy virtual machine with 32 cores, with a freeze of 5 s under load.

**The rule.** Whatever states an upper bound of the time covers a sample that began after it, for as long as the source answers.

| | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| K80 | A checkpoint of four nodes in one process ended an hour early, in five runs of five. Early release times were shown only in a unit test. | Only an echo took a sample, and stated at most the stamp's end. | Every vote states the whole sample, and is withheld if that is past the block's expiry. A checkpoint's signature waits for one too. |
| K80 | With sources 100 ms away, 18 answers of `/v1/time` were wrong. Now none. | A poll of over 50 ms turned the queries off. | The timeout is twice the longer of the last two polls. With the last alone, a poll that the freeze had shortened set it too low. |
| K80 | With 4% of the queries lost, 28 stamps and 23 answers were wrong. Now none. | Each loss started the backoff. | A lost query or poll is repeated. The backoff starts at three losses in a row, or a fifth of the queries. |
| F558 | The member whose remote source froze too gave 6 wrong answers. Now none. | It asked its peers for samples only if its source was on its host. | With `f > 0` it always asks. Peers whose source is on their host take none. |

A vote that states the whole sample would be lost for as long as its source is far ahead. So a source counts as outvoted once a round that began two polls after its lead still contradicts it.

**Cost.**

| | Before | After |
| --- | --- | --- |
| Median publish, sources 10 ms away | 46 ms | 57 ms |
| The same, 100 ms away | 278 ms | 777 ms |
| Median `/v1/time`, 100 ms away | 2 ms | 187 ms |
| Publish p90, 4% lost | 19 ms | 55 ms |
| Queries a second at a remote server, with 37 checks a second at each member | 101 | 235 |

A source that falls silent delays its member's votes for up to 0.9 s, where it took 60 ms. `TestQueriesOnDemandBackOffFromASilentRateLimit` therefore allows 350 ms for a call, with the same number of delayed calls.
F559 is thus worse. Overlapping queries would halve its part that is waiting, but raise the rate at a distant server from one for each round trip to one for each block.

**The main job** gains no work. In a trace of `steady` at 61 nodes, with the data in memory, 62 of 50,967 votes had no fresh link and so are new queries, and the stamp's end would have capped 0.7%.
A sample took 0.8 ms in the median, and ended after both the sync and the round for under half of the votes: by 0.2 ms at the 67th percentile, which the quorum needs, and by 1.4 ms at the 90th.
Alternating runs of 8 s had a p50 of 43, 53 and 49 ms without these fixes and 66, 84 and 42 ms with them. They follow the 14 to 16.5 cores that other loads left, and the two runs with 16.5 had 43 and 42.

## F556: no default has all three

A server allows the polls, and silently bans a client above an unknown rate `r`. Under steady load, consider the queries between a bulletin's request and its `q`-th echo.

- **Run A.** Nothing freezes, and each server bans anything above the polls.
- **Run B.** All machines freeze just before the request, and the servers have no limit.

Until a query leaves, every node has the same inputs in both. A node that queries before its next poll is due gets banned in A, since under load it has to for every block. One that votes without a query is wrong in B.
So it must wait for its poll. A default can have two of: no ban, no early stamp, and a latency below the poll period.

| Option | Result |
| --- | --- |
| Every vote waits for the next poll | No ban and no wrong answer with servers that ban above 10 a second. But the median publish took 966 ms in place of 9, and 7 members refused 20% of 1,000 publishes a second. |
| No queries by default, or none at a public address | It gives the early stamps again where a server allows the queries. Not built. |
| The reply's poll field as the server's permission | A server that echoes the field or sends a constant says nothing by it, and a firewall's ban does not show in it. Not built. |
| No queries on loopback, whose server usually freezes too | It would spare the main job its queries, and lose a freeze of the process's counter alone, or a server behind a tunnel. Not built. |
| **A ban that recurs within a minute of the resumption ends the queries until a restart** | A busy node is banned twice, and no longer every hour. That loses no protection, since such a server gave no samples anyway. |

**Still open.** F556: those two bans, and one an hour at a node that is busy only at times. K80: more than `f` sources that allow no query for each block, also in the hour after an outage that looked like a ban.
`TestQueriesOnDemandCauseNoBan` and `TestCommonFreezeWithRateLimitedSourcesGivesNoStaleVoteTimes` are expected to fail.

**Tests.** `TestConfirmationCoversASampleOrIsWithheld`, `TestCommonFreezeGivesNoEarlyCheckpoint`, `TestCommonFreezeWithSlowSourcesGivesNoStaleVoteTimes`,
`TestCommonFreezeWithLostQueriesGivesNoStaleVoteTimes`, `TestSourceThatIsAheadDelaysVotesOnlyUntilItIsOutvoted`, `TestMemberWithFrozenRemoteSourceNoticesACommonFreeze` and `TestBanThatRecursAtOnceEndsTheQueriesOnDemand`.
