# F747: a node closed TLS connections without telling their clients

Found by a tester, on real processes. It came with [F482's fix](bug-F482-memory-that-clients-hold.md), and was never released.

**How it showed.** 2,000 clients had published 20 kB each, so the TLS buffers were at their limit. Four keep-alive clients then lost 319 connections in 12 s,
each after a response without `Connection: close`. A publish on such a connection has an unknown outcome. 97a26c95 lost none, and the fix loses none.

**Cause.** Only a handler that read a body announced the end. For a read, or a refusal before the body, the node decided after the response.

**Fix.** The node decides before each handler, and only `Connection: close` ends the connection. net/http discards an unread body after that decision,
which can enlarge the buffer, so a request with a body reserves the largest size until it is read or answered. Reading it replaces the decision.

**Cost.** Each request over TLS takes the limit's mutex two or three times. At the limit, a refusal before the body ends its connection however small that body is.

**Tests.** `TestTLSConnectionWithALargeBufferStaysOpenOnlyWithinTheLimit`, `TestTLSConnectionHoldsNoLeaseAfterASmallBody`.
