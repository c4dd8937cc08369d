# F46: faulty members take all requests of the lag poll

**Found by** an independent model-run check, at 13 members with sources too wide for announcements to replace requests. Four faulty members reconnected after each request, which makes the next one due.

**Cause.** The poll sends four requests a tick, and always started at the front of its order.

**Fix.** It continues after the peer that it asked last. The requests for a demand of completeness had the same flaw with their token bucket, and use the same function.

**Test.** `TestReconnectingPeersCannotTakeAllRequests` in `catchup`, with 20 of 61 members reconnecting before each tick.

**Cost.** None.
