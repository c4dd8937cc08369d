# F730: the limit on a relay's copies outlasts an honest outage

**Found by** a tester who read the fix of [F632](bug-F632-relay-floods-its-forwarders.md), in the simulator. It was a regression of that fix, and never released.

**How it showed.** All time sources failed until every member had lost its time. The reference load began after its return.

| Members | Before | After |
| --- | --- | --- |
| 61 | One change of relay, and a p99 of 458 ms in the first 0.5 s | No change, and 329 ms |
| 151 | 15 bulletins in 3 s, and no change | Over 6,000 |
| 301 | 24 bulletins in 8 s, and no change | Deliveries from 1.5 s on |

**Cause.** After one lapse, each forwarder sent 1 MB/s of copies until the next relay. The copies of a large group's smallest block exceed that
burst, and such a group tolerates a slow relay that sends heartbeats. So nothing ended the limit.

**Fix.** A member that limits its relay also complains of it, so a limit of many members ends the term. It does both only after a second lapse under that
relay within an hour. `election/lapses.go` decides, and `admission` follows. The rate is now 500 kB/s, half of the slowest links of the scenarios.

| Option | Why not |
| --- | --- |
| A limit whose duration grows with each lapse | The third lapse of a large group would stop it for that duration. |
| A change of relay after every lapse | It is expensive in a large group, and one outage is the usual case. |

**Cost.** A faulty relay can interrupt the time twice in its term instead of once, but then loses that term. A second honest outage within an hour
costs a change of relay. A member with two lapses of its own signs a complaint in each slot for up to an hour.

**Tests.** `TestLapsesOfTimeLeaveALargeGroupItsThroughput`, `TestRelayThatFloodsItsForwardersIsReplaced`,
`TestRepeatedLapseOfTimeLimitsBlocksUntilTheNextRelay` and `TestOldLapsesAndThoseOfABusyHostLimitNoCopies`.
