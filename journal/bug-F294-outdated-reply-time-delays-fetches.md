# F294: after one late honest reply, a faulty member keeps an honest one from being live

**Found by** a model-run tester of [F255's fix](bug-F255-large-links-fetched-several-times.md), which caused it. Among six members on fast links, an honest peer's disk stalled once for 4 s during a fetch.
A faulty member then claimed a false head, omitted the victim from one link for each fetch, and answered after 4.5 s. The victim answered most requests with 503 `catching_up` for as long as that lasted.
Faulty members could replace the stall: they showed 4 MB of certified links to one honest peer, whose rate limit then dropped a fetch.

**Cause.** The retry timeout is at most twice what `f+1` peers have taken. A peer's time never aged, so one old honest time and `f` faulty ones kept the timeout at 5 s.
A false claim is always due first, so each fetch went to a faulty peer, and no honest time was renewed. An outstanding or expired fetch also counted as a slow reply.

**Fix.**

- A peer's time is outdated once the member has reached the claim for which it asked that peer. It is then at most a sixth of the maximal lag, so that the member asks an honest peer again.
- Each faster reply that advances a chain lowers the outdated times by an eighth of the difference. Otherwise `f` faulty peers in a row could each take the limited timeout, without end.
- Only a reply with links gives a time, also after its fetch has expired.

| Case | Before | After |
| --- | --- | --- |
| The disk stall, 6 members, one run each | Not ready in 83% of the polls | 0% |
| The rate limit, 13 members | 86 to 88% (the tester's three runs) | 0%, in one run |

**Options not taken** (neither was built). An expiry after some seconds: with 61 members on a slow downlink, `f+1` replies take longer than that.
Discarding outdated times: a member on slow links that a sender omits would fetch each link several times.

**The same mistake elsewhere.** None, by reading. The requests for locks use no peer's reply time, and their link measurement is renewed once the congestion ends.
A late faulty reply can raise the backfill's timeout. But the backfill picks among all reachable peers, and each prompt reply halves that timeout.

**Tests.** `late_reply_test.go` in `catchup`.

**Cost.** One of 13 members at 400 kB/s that lacked 8 MB was ready after 41 to 45 s and 15 to 18 MB, instead of 38 s and 14 to 15 MB, in three runs each.
In simulation, 13 members at 400 kB/s fetch 1.34 copies of a large link instead of 1.24. With 61 members at 500 kB/s, a catch-up takes 49 s instead of 43 s.
If single omitted links take over a third of the maximal lag, the member asks a second peer for them.

## Several faulty peers in a row

Until honest replies have lowered an outdated time, each fetch from a faulty peer delays the next by up to a third of the maximal lag.
The member picks among the claimants at random, so it sometimes picks enough faulty ones in a row to be no longer live. This was found by reading and shown in the simulator, not on real processes.

**How it shows.** One honest reply takes 4 s. All `f` faulty members then claim false heights, answer each fetch after 0.5 s, and send the victim nothing else.
Up to three of their replies have a new link, and the others an old one. One of them then omits the victim from 20 links, one every 6 s.

| Members | Seeds in which the victim was not current | Longest time for one link | Last link with a lapse | Seeds without the late honest reply |
| --- | --- | --- | --- | --- |
| 6 | 1 of 20 | 0.2 s | 1st | 0 |
| 7 | 1 of 20 | 0.2 s | 3rd | 0 |
| 13 | 5 of 20 | 1.1 s | 3rd | 0 |
| 31 | 1 of 6 | 0.8 s | 2nd | 0 |

Earlier versions of the scenario, with another timing of the first faulty replies, gave up to 4.1 s. Without a late reply that has a new link, no seed showed it.

**Attempts.** Each fetch that follows an unanswered one halved the outdated times: always, or only with more than `f` due claims. Either removed every lapse in the table.
But slow honest replies cause such fetches too. Without any faulty member, one of 13 at 1.5 MB/s caught up under load after 38 s and 40 MB, instead of 20 s and 22 MB, in one simulated run.
The other simulated slow links were unchanged. That trades seconds under an attack for a longer refusal without one, so neither was kept.
A preference for peers whose last claim was true was not built: a faulty peer can make true claims and still not reply.

**Test.** `TestOmittedMemberStaysLiveAfterOneLateHonestReply` in `sim`.

## A member that stays behind

For [slow downlinks](delivery-order.md), the limit spares a time for `(f+1)` × 5 s after its fetch, while `f+1` peers claim to be ahead. One tick without that ends the exemption,
so single omitted links do not use it. But a faulty sender can omit each link before the member has the previous one. The retry timeout is then 5 s, and at most 1.25 s without the exemption
(`TestOneLateHonestReplyDoesNotPostponeTheFetchesOfAMemberThatStaysBehind`). Without it, a member on a slow downlink may never catch up, with no faulty member at all, so it stays.

**Closed** by [the choice of a supplier by its rate](supplier-choice.md), which replaces the rules above.
