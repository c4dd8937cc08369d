# Processor time on the peer path

## Problem

At 61 nodes and 3,000 bulletins a second, the group used 24 of 32 cores. In a profile, the scheduler had 11.5%, the runtime's monitor thread 5.7%,
socket writes 7.5%, reads 4.9%, decoding 3.7% and the verifier's bookkeeping 2.1%. No single function was large.

All figures are from one 32-core AMD EPYC VM with a load average of 50 to 220 from other jobs, with Go 1.26. So the variants of a comparison
ran **at the same time**, as separate groups of `steady.toml`. Even so, latencies differ by 10% or more by chance, and none was measured on a quiet machine.

## Counts against the floor

A voter needs one read, one sync and one write for each block. At 13 nodes and 105 blocks a second, `perf stat` counted for each node and block 13.5 reads,
8.1 writes, 1.1 syncs, 32 context switches, 117 system calls, 510 allocations and 3.9 ms, the API included.

Most of the difference is messages that belong to no block. At 61 nodes and 51 blocks a second, a node received each second:

| Messages | Count |
| --- | --- |
| Blocks and certificates 55, votes 43, submissions 44 | 142 |
| Progress requests and replies | 120 |
| Pings and pongs | 112 |
| Requests for a term, in a run with 16 changes of relay | 100 |
| Receipts | 53 |
| Announcements of heights | 45 |
| Heartbeats | 36 |

With only 8 bulletins a second the group still used 9 to 10.7 cores. That profile puts a short message at roughly 150 µs, for both ends together.
**This is the largest remaining cost here, and none of the changes below reduces the count.** Removing polls or pings gains less than the table
suggests, since heartbeats fill each pair up to two messages a second. Holding polls back for the next heartbeat was not built: it would take 1 s of the 1.5 s by which a member may lag.

## Who writes to the socket

`transport.md` chose a new goroutine for each send. A sender may write by itself only if that can never block, so TLS now writes to a bounded buffer,
and one non-blocking system call follows. A goroutine takes over a large batch or a full socket. The buffer also keeps the reader, which answers key updates, from blocking with TLS's write mutex held.

| Direct writes | Cores | p50, ms | Runs |
| --- | --- | --- | --- |
| None | 4.69 | 65.5 | Mean of 9, at 25 nodes and 40 bulletins a second, on tmpfs |
| One each 100 µs, burst 2 | 4.47 | 69.1 | |
| One each 100 µs, burst 12 (`6c476b0`) | 4.39 | 73.5 | |
| None | 4.28 | 86.0 | Mean of 10 more. Two further runs, at load averages of 149 and 250, had p50s of 0.3 to 6 s in all variants. |
| One each 500 µs, burst 2 | 4.14 | 92.0 | |
| **One each 500 µs** | 4.21 | 86.2 | |

The wrong guess was that a forwarder should write all its copies itself. That saved 6% of the processor time and a fifth of the futex calls, and was slower in 8 of 9 runs.
Probably each write on loopback wakes a receiver that then takes the sender's core. The chosen rule gains about 2%, which is near the noise.
The larger burst may win on separate machines, where it was not measured.

## Decoding and the verifier

Entry digests are computed on the stack, a fixed set-associative cache replaces the verifier's three maps for a block's entries, and the check for repeated entries sorts 8-byte prefixes.
`BenchmarkPrepareBlock`, with 60 entries and a certificate, went from 151 kB and 293 allocations to 99 kB and 216, and from 231, 313 and 348 µs to 230, 264 and 228 µs.
The three were not measured apart. The code that they touch had about 2% of the profile.

## The monitor thread: tried and removed

When all of Go's processors are idle, the monitor sleeps. The next ordinary system call makes it poll every 20 µs again, and a node syncs for each block.
Four groups of 13 nodes ran at once, one time, at 2,000 bulletins a second:

| Variant | Cores | Context switches a block | `nanosleep` calls a block | Page faults a block |
| --- | --- | --- | --- | --- |
| Default | 5.31 | 32 | 13.8 | 11 |
| A goroutine occupies one extra processor in a raw system call (`fca2322`) | 5.12 | 22 | 4.1 | 10 |
| `GODEBUG=schedtrace=2000000000`, which also keeps the monitor from sleeping | 5.14 | 20 | 3.8 | 8 |
| The heap on huge pages | 5.28 | 32 | 13.1 | 0.9 |

Six further pairs of the first two rows, on a busier machine, differed by -3% to +4% in cores. The runtime preempts the occupying goroutine about 50 times a second, and with that the monitor and
the goroutine had 6.5% of two profiles, against 5.9% and 4.2% for the monitor alone. Every collection must also wake that thread. So it was removed.
`schedtrace` has no such cost, but the process would have to execute itself again, and it prints to the log. A timer slack for the monitor thread alone needs `CAP_SYS_NICE`.

## One bulletin, hop by hop

Timestamps in a patched build, at 61 nodes and 8 bulletins a second. The machine had a load average of 90, so the table follows the **earliest** node at each step of the first cycle,
in the fastest fifth of 28 bulletins. Whole bulletins had a p50 of 166 ms in that run, so it says nothing about the target of 8 ms.

| Step | ms |
| --- | --- |
| The sender hashes, signs and writes; the hop to the relay | 0.32 |
| The relay verifies, builds the block and signs its vote | 0.28 |
| The relay computes the tags of the envelopes; the hop to a forwarder | 0.29 |
| The forwarder writes its receipt and its copies (then with a burst of 12) | 0.28 |
| It decodes, verifies and votes | 0.22 |
| Hand-off to the goroutine that commits | 0.02 |
| Sync | 1.7 |
| It writes the vote | 0.05 |
| Hand-off of the certificate at the relay, after the q-th vote | 0.01 |
| The relay verifies the votes | 0.29 |

The hand-offs are negligible, so the certificate's stays. Four such syncs alone are 6.8 ms. What could still go is about 0.2 ms a cycle by verifying votes in groups as they arrive,
and perhaps 0.1 ms a broadcast by keeping each peer's HMAC state. Neither was built.

The read that returns `EAGAIN` also stays. Go's poller clears readiness at the start of each read, so skipping it can lose an event.
