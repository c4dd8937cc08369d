# K14: 1,000 nodes on one machine never become ready

**Found by** the project's own runs: [the earlier work](large-groups-on-one-machine.md). **Partly fixed, in the simulator only.** No group of real processes was started, since the machine was shared.

**Reproduction.** 301 simulated members, each of which needs 7 to 9 ms to send a message and runs its timers late meanwhile. A message to all peers then takes as long as
is estimated for 1,000 nodes on 32 cores. That gave the known symptoms: time lapsed and the relay changed every 12 s or so, and only some members became ready.

**Cause.** Members regain time up to a round apart. The first ones found a relay or voters without time, and all reacted at once, each with messages to all peers. Those caused the next lapse.

| Reaction | For one `block_lifetime` after a lapse, above 100 members |
| --- | --- |
| Complaints and claims of omission, and so a new term | No delay counts against a relay that is reachable and not exposed. |
| Senders relayed for themselves, and asked every voter for its locks | A sender repeats its entries only to the relay. |
| Every finisher's timer had expired | The timers start again. |
| The lag poll asked all peers until replies came | Its first sample has as long to reply as later ones: a quarter of the maximal lag. |

A reply with locks holds certificates, so `n²` of them may explain the memory too. That is a guess: memory is not simulated.

**Result.** Time until every member had opened its stream, for three seeds:

| Cost of a message | Before, stopped at 96 s | After |
| --- | --- | --- |
| 7 ms | 40 s, not yet, 40 s | 72 s, 68 s, 40 s |
| 8 ms | None. 57, 113 and 73 members had. | 92 s, 56 s, 104 s |
| 9 ms | Not run | 128 s, not yet at 168 s, 148 s |

So one start became slower, and most now end. **Time still lapses** from 8 ms on, since one round takes its opener nearly as long as it is valid, and from 13 ms on no round succeeds.
That needs rounds whose opener does not handle every member's messages, which were not built.

**Failed attempt.** Limiting only the requests for locks, or only those and the poll, changed little: the terms alone kept the loop going.

**Tests.** `TestRelayThatRegainsTimeLastCausesNoMessagesToAll` in `sim`, and `time_lapse_test.go` in `election` and `catchup`. `TestLargeGroupStartsOnOverloadedHosts` shows what remains, with 101 members.

**Cost.** Above 100 members, a faulty relay that is in office after a lapse stays up to 10 s longer, and a hidden link is finished that much later. With silent members, a node is live up to 2.5 s later after an outage.
