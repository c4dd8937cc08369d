# F870: connections without a token hold most of the shared memory

Found by a tester of the fix of [F745](bug-F745-limits-of-clients-add-up.md), on four real nodes.

**How it showed.** A client without a token opened 2,000 TLS connections. Some sent a body of 60 kB to `/healthz`, some half a header, and some did not read `/openapi.json`.
Beside 100 streams, a batch of 16 MiB then got 429, and so did 165 of 400 further streams, in both runs. Nothing was refused before that fix, without that client, or without TLS.

**Cause.** Such connections take from the pools of connections, TLS buffers, blocked reads and blocked writes. None of those is reclaimable, since its holders may be publishers.

**Fix.** A request that finds no memory, and a waiting `Accept`, first close the oldest connection that has sent requests only without a valid token. Those of the last 500 ms stay, and so do 64 others, for monitors.
`Close` releases the leases of a blocked read or write itself, so that one refusal closes no more connections than it needs. The same script then got no refusal.

**A wrong attempt.** The first version closed any connection that had not yet shown a token. Among 8,000 TLS publishers, 2,472 requests and 1,892 handshakes then broke, in place of 16 and 0. The final version broke 4 and 8 requests.

**What remains.** By calculation, connections that send no complete header can hold 24 MiB, each for 10 s, since they look like publishers in a slow handshake.

**Tests.** `TestConnectionsWithoutATokenYieldSharedMemoryToAPublish` failed before. `TestRefusalsCloseNeitherMonitorsNorNewConnections` guards against the wrong attempt.
