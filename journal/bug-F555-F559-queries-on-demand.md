# F555 to F559: what the queries on demand broke or missed

**Found by** a model-run check of [the fix of K80](bug-K80-common-freeze.md#a-sample-for-each-block), with four processes on a busy machine. Each case also ran on 97a26c95.

| | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| F555 | With two correct sources of ±100 ms beside two precise ones, the median publish took 73 ms in place of 9. With one precise member unable to vote it took 200 ms, and up to 1.5 s. | Each vote covered its source's whole error. The wide ones were late, and the relay moved every stamp past them. | A vote omits the part of its source's width that exceeds twice that of the `f+1`-th narrowest source. The median is 7 to 8 ms in both cases. |
| F556 | Servers that allow 10 queries a second and ban for 5 s beyond that: the group had no time for most of 45 s. 97a26c95 was never banned. | The queries resumed after each ban. | `DENY`, or three polls that time out after a query on demand, suspend them for an hour, with a warning. |
| F557 | With sources 30 ms away, stamps and `/v1/time` were 5 s early after a common freeze. | One timeout of 50 ms covered the query in flight and the caller's own, and started the backoff. | Each query has its own 50 ms. |
| F558 | After a common freeze, the only member whose source froze too served time 5 s early. | Its sample agreed with its stale time, so it asked no peer for one. | A node whose source is `system` or on loopback sets the nonce's second bit. Peers with other sources then take a sample, so a group with only such sources pays nothing. |
| F559 | With sources 10 ms away, the median of `/v1/time` rose from 3 to 18 ms, and that of a publish from 29 to 55 ms. At 30 ms, after the fix of F557, from 2 to 52 ms and from 71 to 115 ms. | The sample must begin after the request. | None: it is the cost of K80, and the docs name it. |

**Rejected.**

- F555: the width of trusted time as the measure. A freeze of 190 ms narrows it to the overlap of samples of ±100 ms, and `TestCommonFreezeGivesNoStaleStampOrTime` failed.
- F555: keeping the whole error, with a relay that ignores such late votes. With one precise voter missing, each block would miss its stamp several times.
- F556: no queries by default. It prevents the first ban, and gives up K80 unless `n-f` firms turn them on.
- F558: a sample of the peers for every check. One firm's requests would then load every firm's server, which makes F556 worse.

**Cost.** If more than `f` sources are much wider than the others, a common freeze shorter than their width can again give a stamp that is early by less than that width, as in 97a26c95.
A network outage of over a second under load suspends the queries for an hour. A peer of 97a26c95 ignores the second bit.

**Still open.**

- F556: the first ban, and one each hour, until the operator raises `time_poll_interval`. A node cannot learn a limit without exceeding it. `TestQueriesOnDemandCauseNoBan` is expected to fail.
- F558: a frozen source at another address, as on the same hypervisor. `TestMemberWithFrozenRemoteSourceNoticesACommonFreeze` is expected to fail.

**What held.** No request was refused with chrony 4.3, with and without `ratelimit` and NTS, with ntpsec 1.2.2 and `limited`, or with a server that silently drops above 4.2 queries a second.

**Processor time.** `BenchmarkQueryOnSharedSocket` takes 26 µs for a query and its answer, with 9 kB allocated, of which package ntp's buffer is 8 kB. In four lightly loaded processes, a query added about 0.19 ms.
The rest is thus outside the query itself, probably in waking threads. A block already causes at most one query, so nothing was changed.

**Tests.** `TestWideSourceMakesAVoteLateOnlyAfterAFreeze`, `TestEquallyWideSourcesRevealAShortFreeze`, `TestQueriesOnDemandCauseNoSecondBan`, `TestSourceThatAnswersWithinTheTimeoutServesEveryCaller`
and `TestMemberWithSourceOnItsHostNoticesACommonFreezeThroughItsPeers`.

[A later change](bug-K80-F556-F558-samples-for-every-statement.md) closes F558 and narrows F556.
