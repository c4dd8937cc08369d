# What freeze checks and samples on demand cost above 100 members

[Each vote waits for a sample](bug-K80-common-freeze.md) of the source, and each check of time asks about 56 peers. Neither was measured above 100 members.
All runs are single traced ones, on 32 virtual cores of an AMD EPYC without AVX-512 IFMA, with the sources on loopback.

## Samples for votes

With a third silent, every cycle waits for the slowest honest sample, so these are the worst cases.

| | 151 members, 3,000/s | 301 members, 500/s |
| --- | --- | --- |
| Queries a node and second, about one for each block | 22 to 26 | 14 to 17 |
| Share of the nodes' processor time in `pollSource` | 1.6% | 1.9% |
| Wait for a sample, p50 / p90 | 1.4 / 12 ms | 2.7 / 20 ms |
| Mean time to a block's last vote | 47 ms | 73 ms |
| The same, with each wait for a sample subtracted | 44 ms | 68 ms |

So the limit of 1,000 queries a second is never near, and the samples cost at most 8% of a cycle. Their waits are those for a processor, which the vote would partly have anyway. That was left as it is.

## Checks on overloaded hosts

301 members had about 7 cores, with 100 sources a day ahead and 5 bulletins/s. Progress lines and the probes of `/v1/time` need about 6,000 queries a second.

| Waste | Cause | Change |
| --- | --- | --- |
| Each check in a row had three times the spare queries of the last. | The last one's spare replies were still on their way, and counted as silence. | They count only once they are overdue. |
| Checks asked more peers, and all again after 625 ms. | The replies' delays have a long tail on a shared host. | A busy host first waits for twice its own delay. |
| A second check, with a sample at each peer | The own sample took over 50 ms, as did everything else. | It may take as long as the peers' replies did. |
| A lying source was queried for each vote and check. | Its sample was ignored only afterwards. | An outvoted source gets only the polls. |

| Under load | Before | After |
| --- | --- | --- |
| Freeze queries a second | 17,000 to 49,000 | 6,000 to 19,000 |
| Queries of the sources a second | 2,200 to 9,100 | 900 to 5,500 |
| All members ready after | 70 s | 32 s |

The first run got its 5 to 10 cores in competition with other jobs, and the second was bound to 7, so only the counts compare well. Both lost their time repeatedly. In the unit test, five checks in a row at 1,000 members
sent 406 queries on an idle host and 985 on a busy one, and now send at most 320.

**What remains.** A member with a wrong source still has 56 peers take a sample for each check, and so does every member whose peers have outside sources. No sample can be reused, since it must follow the check's nonce.

**Tests.** `TestSlowRepliesDoNotMultiplyTheQueriesOfChecksInARow` and `TestOutvotedSourceGetsNoQueriesOnDemand`.
