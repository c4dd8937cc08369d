# F705: votes gave up on their sample after 50 ms

**Found by** a model-run tester, as a regression of [F606](bug-F606-lost-queries.md)'s fix.

**How it showed.** Four processes, each with one closed-loop client, froze together for 5 s. Their sources then lost all packets for a moment, as after a migration.
The runs were on 32 virtual cores at a load average of 100 to 220:

| Runs with early stamps | 40 ms | 80 ms | 120 ms | 200 ms |
| --- | --- | --- | --- | --- |
| Before F606's fix | 0 of 6 | 0 of 6 | 1 of 6 | 1 of 3 |
| With it | 2 of 3 | 3 of 3 | 3 of 3 | Not run |
| Now | 0 of 3 | 0 of 3 | 0 of 3 | 2 of 3 |

Such a run had 12 to 82 stamps that ended about 5 s early.

**Cause.** A vote gave up after 50 ms, and that suspended the queries for 250 ms. The three overlapping clients had sent their repetitions within 30 ms, so an outage of 40 ms was enough.

**Fix.** A vote again waits until it has a sample, or the polling goroutine has judged the source unresponsive. The repetitions and the replacement of a lost query by a later sample stay.

**Cost.** If all four clients lose their queries, a vote waits up to 150 ms, or 850 ms behind lost polls, as before F606's fix. With 10% loss at one source and a killed member, a publish took 17 / 79 / 165 ms
(p50, p99, longest) against 17 / 80 / 160 ms. With 10% loss at all sources it took 17 / 42 / 85 against 17 / 38 / 73 ms.

An outage of over 100 ms that begins with the freeze still suspended the queries. That part of K80 is [since fixed](bug-K80-outage-at-a-freeze.md), which has raised the bound of 850 ms.

**Tests.** `TestShortOutageAfterACommonFreezeLeavesNoCallWithoutASample` failed before. No call can both outlast its outage of 95 ms and end within 60 ms, so `TestSilentSourceDelaysFewCalls` and
`TestQueriesOnDemandBackOffFromASilentRateLimit` have their bounds from before F606's fix again: 850 and 350 ms. `TestRandomLossesDelayNoCallBeyondItsTimeout` keeps its 60 ms.

**Review.** A second tester found the two bounds needed: with 60 ms, the tests fail at waits of 150 and 588 ms. Their file equals that of e9c346de.
