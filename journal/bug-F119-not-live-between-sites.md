# F119: F45 remains between distant sites

**Found by** a model-run tester of [F45's fix](bug-F45-no-node-is-live.md). With a round trip of 40 ms, a faulty sender that hides one certified link a second made about 70% of the reads get 503.

**Cause.** The finisher waited eight relay timeouts, and a timeout is at least eight round trips. That is 2.6 s, and the maximal lag is 2.5 s.

**Fix.** While the term has lasted that long and its relay is not late, the base delay is an eighth of the maximal lag, or half a timeout if that is more. In a stall, after a change of relay and on slow links it is as before,
since the blocks of all members would then add to the backlog.

**Option not taken.** Subtracting the distance from the delay: jitter of 5 ms would bring it back to 0.8 s, and the estimate of the distance rises only slowly.

| One-way delay and attack, 4 members, one run of 25 s each | Reads with 503 before (the tester's runs) | After |
| --- | --- | --- |
| 10 ms, one link a second | 7% | 0% |
| 20 ms, one link a second | 74% | 0% |
| 20 ms, seven links a second | 78% | 0% |
| 40 ms, one link in 2 s | 84% | 0% |

**After a change of relay.** Faulty members that also forced a change of relay, which the budget of each allows once in 30 s, still caused a refusal between distant sites.
With 7 simulated members, three runs each, some honest member was not current for:

| One-way delay | After a change of relay | Without one |
| --- | --- | --- |
| 20 ms | 0.4 to 0.7 s | 0 s |
| 40 ms | 2.8 to 3.2 s | 0 s |
| 80 ms | 6.4 to 6.7 s | 0 s |

The new relay was faulty too. With an honest one, my attempts caused no refusal: it confirmed the link within 1.1 s.

The length of the term stood for the absence of a backlog. A new term now counts as steady too while at most `f` senders have overdue links, which the faulty ones alone cannot exceed.

**Tests.** `TestFinisherOfADistantGroupKeepsWithinTheLagUnlessItStalls` and `TestFinisherOfANewTermKeepsWithinTheLagUnlessMoreThanFSendersWait` in `catchup`,
and `TestDistantMembersStayLiveIfALinkIsHiddenAfterAChangeOfRelay` in `sim`.

**Cost.** A member that misses a confirmation can send its own block sooner.

**Greater distances.** A second model-run tester saw 503 from `/readyz` in 10 to 20% of the samples at 55 to 75 ms one way, and in 60 to 76% at 110 ms. Half a relay timeout then exceeds an eighth of the lag,
and two timers and a fetch no longer fit. This is **open**: `TestMembersOnSeparateContinentsStayLiveIfLinksAreHidden` in `sim` is expected to fail.

**Attempt, undone.** I took the reserve for the distance out of the finisher's delay (four round trips became two), and then out of the wait before a fetch (six became two).
The table has the share of samples in which an honest member was not current, with one hidden link a second and a relay that ignores it, in one simulated run each.

| One-way delay | 60 ms | 80 ms | 110 ms | 150 ms |
| --- | --- | --- | --- | --- |
| 7 members, link shown to `f+1`: before | 8% | 17% | 64% | 72% |
| Shorter finisher | 1% | 14% | 38% | 76% |
| And shorter fetch | 3% | 10% | 43% | 59% |
| 4 members: before | 6% | 40% | 72% | 86% |
| Shorter finisher | 23% | 65% | 70% | 87% |
| And shorter fetch | 32% | 39% | 55% | 82% |

Neither ends the refusals, and both add some at 4 members. The poll waits for one reply at a time, so a link must be delivered within half of the lag: under six round trips at 110 ms.
Overlapping polls would raise that to about eight. Beyond it the maximal lag has to grow with the distance, which changes a promise.
