# F631: false pongs set the round trip of a large group

**Found by** a tester, with 33 faulty members of 103 that falsified only their pongs.

**How it showed.** Both traced honest nodes estimated the round trip to a quorum at 12 s, with all honest members up. After 25 s of that the relay was
killed, and publishes waited for 9.9 s. With true pongs they took at most 0.2 s. The estimate also enters the relay's timeouts and the wait before a fetch.
It needs rounds so narrow that the nodes stop pinging all peers, as on an idle network. On the busy test host, `max_drift_ppm = 1000` provided that.

**Cause.** The estimate was the value at two thirds of the measured peers. Above 100 members those are a sample, and faulty peers put themselves into it.
One honest peer without a recent pong was enough to select a faulty one.

**Fix.** The estimate is at most the greater of two bounds. One is the value below the `f` greatest, where unreachable peers count among the `f`.
The other is the width of the recent rounds, which take about two round trips. With pongs of all reachable peers nothing changes.

| Option | Why not |
| --- | --- |
| Only the first bound | A sample of a large group is smaller than `f`, so a group on several sites would get the round trip within one. |
| The median of the peers that the node has chosen to ping | Half of 24 such peers are faulty about 7% of the time. |

**Limit.** Faulty members can still raise the estimate to the width of the narrowest recent round.

**Tests.** `TestFalsePongsCannotRaiseTheRoundTripOfALargeGroup`, and `TestRoundTripOfALargeGroupCoversItsDistantMembers` for the lower bound.
