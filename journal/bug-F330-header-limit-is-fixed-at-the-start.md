# F330: the header limit does not grow with the group

**Found by** a model-run tester, by reading.

**How it showed.** In one run, 7 unchanged processes went through 50 roster changes. Each added 3 members with names of 63 bytes, which never ran, and removed the previous 3.
A stream request with `after` and `Quorate-Checksums` for all those names got 200 with 147 names, 431 with 150, and 200 after the node's restart.
The script built the request. By reading, the Go client lists only senders that have published, and a 431 ends its subscription.

**Cause.** `Server.Run` computes `MaxHeaderBytes` once, from the members of all epochs so far. The HTTP server outlives roster changes.

| Option | Why not |
| --- | --- |
| Assign `MaxHeaderBytes` again in `ConnState` | Tried. The test still got 431 in 3 of 3 runs, probably because its idle connection changes state only after the header is read. `net/http` also reads the field without a lock. |
| A limit for 1,000 members in every group | By calculation, 2,048 connections without a token could then hold over 500 MiB. |
| Count the header's bytes in `connection.Read`, or start another HTTP server when the group grows | Not tried. Either should work, but affects every connection, and no time was left to test that. |

**Fix.** `connection.Read` counts each header's bytes, and computes the limit again when they reach it. It counts below TLS, so the limit is 20 KiB higher.
Another HTTP server would have left idle connections with the old limit.

**Test.** `TestHeaderLimitAdmitsThePositionOfAGrownGroup` and `TestHeaderLimitAppliesToEachRequestAndNotToItsBody`.
