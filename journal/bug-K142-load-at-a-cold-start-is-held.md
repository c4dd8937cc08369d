# K142: the first bulletins after a cold start are held

**Found by** a review of the simulator's two-phase port, in which two tests of latency had begun to wait until all members are current.

Simulated, 61 members at three sites, with 1.2 s of load from the instant at which all can publish. Two seeds each:

| | All can publish | All are current | p50 | p99 |
| --- | --- | --- | --- | --- |
| Three phases | 3.16 to 3.18 s | 100 ms later | 98 ms | 110 ms |
| Two phases | 3.12 to 3.14 s | 260 ms later | 86 to 253 ms | 434 to 440 ms |

**Cause,** by reading. A member holds its deliveries until a poll covers the instant at which it became current. Three phases took about as long for a first bulletin
as for the first polls, which therefore had no link to wait for. Now the replies have links, whose release needs a survey, and 60 requests of one take 300 ms after the burst.

**Fix.** The hold gives [the delivery order](delivery-order.md) after an outage, and a starting member cannot tell that it has missed nothing. So it stays, and is shorter.

| Change, one seed | p99 |
| --- | --- |
| A survey that starts after the member has become current ends the hold too | 306 ms |
| And the first poll after an outage asks all peers at once | 79 to 84 ms |

**Test.** `TestLoadAtAColdStartIsNotHeld` in `sim`, with the limit and the start of the three-phase test.
