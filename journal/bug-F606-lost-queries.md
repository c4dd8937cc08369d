# F606: lost queries held votes, and what remains of F605, F556 and K80

**Found by** [a model-run check](bug-F604-F607-distant-sources.md).

**Cause.** A vote waited for the timeout of whichever query was lost, and that of a poll is 250 ms or more. Overlapping queries were off after a loss, since they could take a rate limit's token from the next poll.
A tenth of lost queries also started the backoff again and again, and votes then had no sample.

**The rule.** A later query's sample answers every earlier query, also a poll, and ends its wait. So a caller can repeat an overdue query, and a loss that this repairs counts for nothing.
A caller gave up after 50 ms or six round trips, which started the backoff; [F705](bug-F705-votes-give-up-on-a-short-outage.md) has undone that, with its cost and the tests' bounds below. Servers on the host now get overlapping queries too.
A client's first query, and one after a failure, is not cut short: it may be an NTS key exchange, which later queries would always overtake.

Four processes with one closed-loop client each, 10 s and then a common freeze of 5 s. One run each, side by side, on 32 virtual cores at a load average of 105. The servers were on loopback, so *before* had no overlapping queries.

| Sources | Publish p50 / p99 / longest, before | Now | Early stamps, before and now |
| --- | --- | --- | --- |
| No fault | 10 / 32 / 110 ms | 10 / 31 / 102 ms | 0, 0 |
| One member killed, one source with 10% loss | 11 / 112 / 271 ms | 12 / 43 / 66 ms | 0, 0 |
| All with 10% loss | 11 / 109 / 166 ms | 15 / 35 / 46 ms | 25, 0 |
| All 100 ms away | 605 / 762 / 762 ms | 450 / 589 / 589 ms | 0, 0 |
| One member killed, one source 400 ms away (F605) | 2.4 / 3.6 / 3.6 s | 1.3 / 3.5 / 3.5 s | 0, 0 |

**Cost.** A nearby source that stalls for 50 ms costs its member the samples of the next 250 ms, where that took a stall of 150 ms. A server that silently drops some queries keeps getting them while the repetitions succeed.
In simulated time, one that allows 50 a second got 144 in place of 8. Every call then had a sample, after 17 ms, where 1% had one before. With limits of 4.2 and 8 a second, no time was refused.

**Wrong guess.** With the earlier timeout of two round trips for a query on demand, its repetition came too late at 20 ms, and 4 of 8 runs with 10% loss had a backoff.

**Tests.** `TestLostPollDelaysACallNoLongerThanALostQuery` and `TestRandomLossesDelayNoCallBeyondItsTimeout`. `TestQueriesOnDemandBackOffFromASilentRateLimit` allows 60 ms for a call again, in place of 350,
and `TestSilentSourceDelaysFewCalls` 60 in place of 850. `TestEchoWaitsForASampleFromAfterItsBlock` has its source 5 s ahead again: a block of only fresh links then gets a late echo. [F766](bug-F766-late-echo-after-a-freeze.md) has undone that.

## The runs that no node can tell apart

In each row a member has the same inputs in both runs until it must act. *Frozen* means that more than `f` machines have just frozen together.

| Row | One run | The other run | The choice |
| --- | --- | --- | --- |
| F556 | Nothing is frozen, and the server bans any client above the polls. | Frozen, and the server has no limit. | A query is banned in the first, and a vote without one is early in the second. To wait for the poll took 966 ms for a publish, and refused 20%. |
| K80, a rate limit | Nothing is frozen. The servers allow a poll in 2 s, and a block expires after 1.5 s. | Frozen, with the same servers. | A member that waits for a sample stops the first group. |
| K80, after a silence | The server has banned the queries, and would again. | It had an outage, and then the machines freeze. | As for F556. The queries pause for an hour, which bounds both harms. |
| F605 | `f` members are down, nothing is frozen, and one source is 400 ms away. | Frozen, `f` members are slow, and `f` of the other voters state a stale time. | A timely vote before the sample certifies an early stamp in the second. |

So a default has two of: no ban, no early stamp, and a latency below the poll period. It keeps the last two, since a wrong answer is worse than a ban. `DENY` is no outage, so it now ends the queries until a restart.
`RATE` does not: it is no ban, and caused no refusal with ntpsec.

| Option | Why not |
| --- | --- |
| F556: queries on demand only at loopback and private addresses | No public server would ban, but a group with over `f` of them would give early stamps by default. |
| F556: one silence ends the queries until a restart | So would every outage under load. |
| K80: no pause after a silence that follows many answered queries | A server that counts over a longer time would ban again and again. |
| F605: a member with a distant source votes at once, with the block's expiry as its time | The vote is late, so stamps stay right. But each release time with that vote is 1.5 s late, and only `f` members may do so: more leave too few timely votes, or give an early release time after a freeze. Faulty members can change who seems to be among the slowest. |

## Marked tests

- F605: `TestDistantSourceSlowsNoPublishWhileAMemberIsDown` has four nodes and one source 400 ms away. It does not count the changes of relay.
- F606: `TestBurstOfLostQueriesHoldsAVoteNoLongerThanItLasts` loses all queries for 150 ms of simulated time, which holds a vote for 300 ms.
