# F632: a relay stops the group through its forwarders

**Found by** a tester, from the untried lead K371.

**How it showed.** Each of 17 honest nodes of 25 had its own network namespace and a shaped uplink. The 8 faulty ones were silent, except that the relay
sent undecodable messages with authentic routes through a few honest members, at 80% of one link's rate. All honest nodes lost their time, and
refused every publish for as long as the flood lasted. The relay kept its term.

| Uplinks | Flood | Before | After |
| --- | --- | --- | --- |
| 200 Mbit/s | 1 MiB messages through 4 members | 0 of 1,225 publishes in 25 s | All, from the first request after 4 s |
| 1 Gbit/s | 6 MB messages through 2 members | 0 of 245 in 5 s | All but 16, which came within about 6 s of the flood's start |
| 200 Mbit/s | The same bytes without routes | All | Not run |

**Cause.** A forwarder limited the number of the relay's messages, but not their bytes, and sent each to up to twice the fanout. Its time messages waited
behind the copies. While `f` members are silent a round needs every honest one, and a complaint needs trusted time. Shards had the same gap.

**Fix.** A node without trusted time sends at most 1 MB/s of copies for the relay. That limit lasts until the next relay, so a flood cannot resume when
the time returns. On a busy host of a large group it ends with the lapse, since lapses are common there and a change of relay is expensive.

| Option | Why not |
| --- | --- |
| Complain of an invalid message | Valid old blocks serve as well, and the relay can flood fewer members than a change needs. |
| Stop forwarding while a round is overdue | A faulty opener can cause that at will, and would stall an honest relay. |
| Limit the backlog of the send queues | One large message for each child already takes longer than a round may. |
| Refund a budget with the delivered bytes | It needs a model of every overhead, and the faulty senders' valid batches earn refunds too. |

[F730](bug-F730-limit-outlasts-an-honest-outage.md) has since changed that rate, and when the limit ends.

**Cost.** A member that has lost its time once is a poor forwarder for that term. After a lapse of the whole group under load, the relay may be replaced once.

**Limit.** A faulty relay can still interrupt the time once in each term that it wins.

**Tests.** `TestLossOfTimeLimitsTheCopiesOfTheRelay`, `TestLimitAfterALossOfTimeCountsEveryCopy` and `TestNodeWithoutTimeForwardsNoFloodOfItsRelay`.
