# F745: the limits of clients add up to twice the memory limit

Found by a tester, on four real nodes, from the limit that [F680](bug-F680-headers-and-unread-responses.md) notes. It is open.

**How it showed.** Clients with a token filled one limit after another at one node, over TLS. A cap of 256 MiB on that process would have ended it.

| Added load | Peak RSS | RSS that the load alone adds, with `GOGC=10` |
| --- | --- | --- |
| 8,000 idle connections, 1,400 of them with large TLS buffers | 179 MiB | 12 KiB each, and 26 MiB |
| 512 stalled streams | 229 MiB | 48 MiB |
| 190 stalled readers of links | 270 MiB | 26 MiB |
| 128 unread records of 250 kB | 307 MiB | 38 MiB |
| 512 other unread responses | 354 MiB | 21 MiB |
| 600 publishes of 100 kB whose responses are unread | 473 MiB | 111 MiB, for leases of 64 MiB |
| 600 unfinished headers of 14 kB | 508 MiB | 22 MiB |

**Cause.** Each limit was sized to fit alone. Their sum is about 390 MiB, and with room for garbage a node has about 135 MiB for clients.

**Options.** These were calculated from the table, and not built. Each gives up a documented capacity.

| Option | Drawback |
| --- | --- |
| One budget, charged for each slot | 512 healthy streams beside 8,000 TLS connections exceed it, as do a follower's 2,048 streams alone. |
| One budget, charged while a write blocks | Subscribers that replay are blocked most of the time, so they would evict each other. Connections and publishes alone still take 230 MiB. |
| Close idle connections under pressure | A client that is sending a publish gets an unknown outcome. Slow live readers can hold 112 MiB, so publishes also need a reserved part. |
| Refuse while the live heap is high | At 1,000 members the protocol alone is above any useful threshold. |

A fix needs the second and third together, and a new measurement of the overload benchmarks.

**Test.** `TestStalledClientsOfAllLimitsTogetherFitTheMemoryLimit` is marked.
