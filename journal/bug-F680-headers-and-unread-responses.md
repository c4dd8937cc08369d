# F680: headers and unread responses of 8,000 connections

**Found** while fixing [F482](bug-F482-memory-that-clients-hold.md), with 8,000 connections that had each shown a token. `/openapi.json`, `/v1/time` and refusals have no slots, and a header was limited only for each connection.

| Each connection | Before | After |
| --- | --- | --- |
| Is idle after a read | 193 MiB | 165 MiB |
| Pipelines requests and reads nothing | 247 MiB, and 440 MiB with TLS | 174 MiB in both cases |
| Does that with headers of 33 kB | 753 MiB | 175 MiB, and 222 to 241 MiB with TLS |
| Sends such a header without its end | 567 MiB | 217 MiB with TLS |

**Fix.** A header above 4 KiB leases its size from 24 MiB while it is read, or at its connection's first valid token, and else gets 429. The lease of a header that is being read also covers its copies and the TLS buffer. Connections without a token keep their own limit, so they cannot exhaust this one.
A write that blocks outside a slot or an upload takes one of 512 slots, from the write that has stalled longest. On a crowded server, readers now leave net/http between requests, as publishers do.

Only the socket waits after that 429, and an idle connection leaves its next request in the socket until net/http takes it.

**Measured.** The wait for the 429 in the connection's goroutine took the unfinished headers to 274 MiB. Reading the first byte of each idle connection took the run with TLS to 320 MiB, since TLS then buffers a whole record.
A limit of 256 resumed connections that read a header at once changed nothing, and was dropped. A reader with a large TLS buffer at first left net/http without its lease.

**Limit.** Each limit was measured alone, on a node of four members. Clients that fill several at once can add them up.

**Tests.** `TestLargeHeadersShareALimit`, `TestUnreadResponsesWithoutASlotAreLimited`, `TestDetachedReaderLosesNoPipelinedRequest`.
