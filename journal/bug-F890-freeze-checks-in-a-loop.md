# F890: two failing sources made the freeze checks loop, and flooded the other sources

**Found by** a tester, in the review of [F866's fix](bug-F866-one-silent-source-stops-publishing.md), which caused it.

**How it showed.** Four members got two publishes and two requests for time a second, and two sources were silent or answered with stratum 16 for 1 s.
The other two servers silently banned a client for 5 s above 100 queries a second. On 30 shared virtual cores at a load average of 50 to 330:

| Version | Most queries at a correct source in 0.5 s | Runs in which time and publishing ended |
| --- | --- | --- |
| Before K80's fix | 6 | 0 of 3 |
| With F866's fix | 98, and 107 without the ban | 2 of 2 |
| Now | 16 | 0 of 4 |

One failing source caused no flood. At seven members, two caused up to 19 queries and three up to 30. In simulated time, one vote at four members caused 1,052 queries in a second.

**Cause.** A member in an outage started a freeze check for each query of a peer's check. With two such members, each check started the next, until the outage or their time ended. Each one made all other members query their sources.

**Fix.** A query that asks all peers for a sample, as that of a member in an outage does, starts no check. Its reply waits for the source or a round. Other queries still start one.

**Cost.** A member that takes no sample of its own, as under a rate limit, needs `f+1` peers that are in no outage. With at most `f` faults it has `2f`. The messages are unchanged.

**Tests.** `TestTwoFailingSourcesCauseNoLoopOfFreezeChecks` failed before. `TestFailingSourceBesideAnAbsentMemberDelaysNoCheckOfAPeer` covers the queries that still start a check.
