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

## Turns for every connection on a starved host

On 4 cores, the busiest senders of 61 lose their time. `5ddc26ec` let one request begin in each pass of the run queue while timers were over 20 ms late. A first pair of runs of `four-cores` had 0 against 2,141 refusals of time.
Three pairs in turn on a separate machine had 162, 1,312 and 1,011 against 15,532, 0 and 29, and `eight-cores` was no better. The host's steal time explained more than the change, so it was reverted.
