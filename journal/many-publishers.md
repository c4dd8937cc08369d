# Thousands of publishers at one node

Problem: 8,000 connections in a closed loop took one node of four to 450-510 MiB, against a promise of 256. With single bulletins the node also lost its time.
Runs of 4 to 7 s, `GOMAXPROCS=4`, bodies of 200 bytes, plain HTTP, on a shared and loaded 32-core AMD EPYC machine, so the rates are rough.

A profile showed three causes:

- net/http keeps 8 KiB of buffers and a grown stack for each connection: 77 to 84 MiB of buffers, and 100 to 139 MiB of stacks. Scanning those took a fifth of the processor time.
- The budget charged 8 KiB for a pending request, and nothing for its decoded bulletins, which take about three times their JSON.
- All 8,000 goroutines were runnable at once, before those of votes and time rounds.

| Option | Single bulletins | Batches of 50 |
| --- | --- | --- |
| Before | 388 MiB, 9,100/s, time probes 240 ms, 503s | 452 to 508 MiB, 21,000 to 79,000/s |
| **Hijack a connection after its response, pass it back at its next request, yield before each, and charge the real sizes** | 170 to 203 MiB, 12,600 to 16,000/s, probes 4 to 7 ms | 243 to 245 MiB, 59,000 to 79,000/s |
| Yield before every 16th only | 196 MiB, 11,500/s | 252 MiB, 53,000/s, more refusals |

Not built:

- `Connection: close` above a count, which causes a storm of TLS handshakes.
- Returning EOF to net/http from an idle connection. Only `Hijack` tells which pipelined bytes it has buffered.

A detached connection costs new buffers and a new stack for each request, so up to 1,024 connections stay attached. With 2,000 attached, time probes waited 80 ms.
A first version took a chunked response for complete, and the pipelining test found that. TLS keeps its own buffers for each connection, which were not measured.
Accepted batches of 50 still wait 3 to 4 s for their turn: that is 8,000 of them at this rate.
