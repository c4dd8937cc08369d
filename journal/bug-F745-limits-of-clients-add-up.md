# F745: the limits of clients add up to twice the memory limit

Found by a tester, on four real nodes, from the limit that [F680](bug-F680-headers-and-unread-responses.md) notes.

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

**Fix.** The first option, with reservations. Each pool has a cost for a unit, and a number of units that are free. The rest comes from one budget of 88 MiB, which is just enough for 8,192 TLS connections.
So each limit can be reached alone, and no kind of client can stop another. A request that finds no memory closes the stalled clients of any pool that uses the budget, or gets 429. Idle connections yield only to a new connection.

The first runs on real nodes showed what else had to change:

| Seen | Change |
| --- | --- |
| 6,000 unfinished headers or waiting searches added 35 to 85 MiB outside every limit. | A read that blocks after a resumption or a refusal, and a wait for a slot, take from the budget. |
| Charged from the resumption on, 262 honest requests were closed on a busy host. | Only a read that finds no input is charged. |
| Two batches of 16 MiB beside the other loads gave 296 to 336 MiB. | A large body counts three times. |
| While 8,000 publishers connected, publishes had filled the budget, and 350 to 1,900 connections were closed. | Connections may overdraw, and then wait. Large TLS buffers end their connection meanwhile. |
| 4,300 requests without a lease waited for the mutex of `BeginPublish`. | A small request reserves first, and skips that if it is refused. The reservation does not wait, so the arrival is noted as early as before. |
| 5,700 TLS buffers of 8 KiB counted as small, since a part was in use at the read: 284 and 290 MiB. | The threshold is 5 KiB in place of 6. |

Peak RSS at one node of four, on 30 shared virtual cores at a load average of 80 to 490:

| Load | Before | After |
| --- | --- | --- |
| The table above | 503 MiB | 227 to 229 MiB |
| 8,000 TLS publishers with batches of 50 | 400 to 430 MiB | 228, 233, 256 and 265 MiB |
| 8,000 TLS publishers of single bulletins, 106,318 accepted in 12 s before and 104,417 after, with 15,908 refusals | 255 MiB | 191 MiB |
| The same without TLS, with 25,500 to 25,800 batches in 12 s before and 23,700 to 27,500 after | 228 and 230 MiB | 206 and 212 MiB |
| Stalled clients of all kinds, then 2,500 new connections, then batches of 16 MiB | Not run | 251 and 265 MiB |
| `overload limits` | 187 MiB | 187 MiB, without a refusal |

Three pairs of simultaneous runs over TLS had no difference beyond the noise:

| | Before | After |
| --- | --- | --- |
| One publisher, p50 in ms | 21, 23, 18 | 20, 26, 18 |
| 200 publishers, bulletins in 4 s | 10,317, 5,566, 11,131 | 9,191, 8,317, 11,250 |
| 8 searchers, pages in 3 s | 345, 311, 576 | 458, 394, 581 |
| 500 replays, MiB in 3 s | 184, 43, 316 | 151, 67, 361 |

**Cost.** Clients of several kinds get 429 earlier. Beside 8,000 TLS connections a node serves about 100 streams, and refuses a batch of 16 MiB. TLS connections with requests of 4 to 5 KiB now count among those with large buffers.
8,000 TLS publishers of 11 kB batches do not fit with their buffers, so they reconnect more often and fewer are in progress. In the two runs with the most processor time, 4,587 and 7,711 batches were accepted in place of 19,418 and 14,096. In two on a starved host the counts were within 12%.

**Still open.** The last order of loads, and those publishers, can end just above 256 MiB, and a larger group needs more beside it. Connections without a token are charged as idle ones, although 2,048 unfinished headers added over 60 MiB.
By calculation, a follower's reserved streams add up to 120 MiB. Connections that stay in net/http after a chunked response, and the pages of searches and exports, are not charged either.

A tester then ran 8,000 TLS publishers with batches of 50 for 14 s, three times, simultaneously with the code before the fix, at a load average of 70 to 120:

| | Before | After |
| --- | --- | --- |
| Peak RSS in MiB | 382, 414, 416 | 245, 309, 254 |
| Accepted batches | 11,639, 16,052, 15,986 | 4,555, 6,161, 6,597 |
| Requests on a broken connection | 0, 0, 0 | 16, 151, 2 |

The fix also caused [F870](bug-F870-tokenless-clients-hold-the-budget.md), [F871](bug-F871-links-loop-on-a-refusal.md) and [F872](bug-F872-largest-batch-beside-streams.md).
After 20 s of aborted requests of eight kinds, the budget admitted exactly as many streams as at the start, and no publish that had got 429 was stored.

**Tests.** `TestUnfinishedHeadersWithoutATokenTakeSharedMemory` is marked. `TestStalledClientsOfAllLimitsTogetherFitTheMemoryLimit` failed before. `TestUnfinishedHeadersTakeSharedMemory` and `internal/api/memory_budget_test.go` cover the rules.
