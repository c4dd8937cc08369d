# Peer transport

## Problem

A relay sends two or three messages to each of 60 peers every 3 ms, and 61 processes share 32 cores. Up to 20
peers may announce huge messages, never read, or run two processes with one key. Nothing may depend on the wall clock.

All figures are from one 32-core Linux VM that other jobs were also using, on loopback, with Go 1.26.

## Who writes to the socket

A throwaway benchmark ran 61 processes on this package. Every 3 ms a relay sent 6 kB to all (and 200 bytes more every
second round), each voter answered with 200 bytes, and the 40th answer triggered 4 kB to all. Each run had 1,000 rounds.
"Quorum" is from the first `Send` to the 40th answer. Each cell lists every run, in alternating order.

| Writer | 60 calls of `Send`, p50 µs | Quorum p50 µs | Quorum p99 µs | Voter CPU, µs a round |
| --- | --- | --- | --- | --- |
| The caller writes directly | 1,704, 1,691 | about 2 s (backlog) | about 2.6 s | 648, 624 |
| A goroutine started on demand (**chosen**) | 96, 98 | 962, 903 | 2,001, 1,709 | 404, 426 |
| A permanent goroutine for each peer | 74, 68 | 970, 914 | 1,882, 2,319 | 424, 408 |
| 2 shared writers | 42, 41 | 974, 975 | 1,667, 1,932 | 458, 457 |
| 4 shared writers | 42, 44 | 919, 1,475 | 1,661, 6,539 | 446, 371 |

The wrong guess was that a direct write wins because it saves a wake-up. A loopback write runs the receiver's TCP stack and
wakes the receiver, about 28 µs here, so 150 in a row need 4.2 ms of a 3 ms period. The caller falls behind, and
nothing is coalesced. (The variant used blocking writes. The voters kept reading, so a non-blocking write with a fallback would cost at least as much.)

A hybrid was tried next: voters write their single vote directly, and the relay uses goroutines. Quorum p50 was 989, 827 and 802 µs
against 1,015, 856 and 828. After the change in the next section it was 801, 757 and 883 against 964, 750 and 787.
A gain of about 30 µs at best does not justify a second write path, or a system call under the caller's mutex.

A single message is now written directly after all: see `peer-path.md`.

The three goroutine designs are equal within the noise. Writers on demand need no idle stack and no non-blocking TLS layer.
Runs with 600 µs of hashing a round at each voter varied tenfold with the machine's other load, and ranked nothing.

## System calls without the scheduler

A voter used about 380 µs a round for 2.5 messages in and one out. The profile was mostly futex calls and context
switches, and `runtime.sysmon` alone was 8.5% of all samples. An ordinary system call in an idle Go process wakes that
thread, which then polls with short sleeps. A call on a non-blocking socket does not need it, so `raw_io_linux.go` uses `RawSyscall`.

| | Voter CPU, µs a round | With the hashing | Quorum p50 µs | Quorum p99 µs |
| --- | --- | --- | --- | --- |
| `net.Conn` | 378, 373, 392 | 1,039, 966, 933 | 804, 783, 871 | 1,301, 1,307, 1,713 |
| `RawSyscall` (**chosen**) | 226, 236, 246 | 872, 885, 841 | 693, 724, 853 | 1,481, 1,429, 2,662 |

With idle voters that is almost 3 cores at 61 nodes. The p99 with idle voters was worse in all three pairs, and with hashing it was better in all three
(2.7, 3.0 and 17 ms against 7.7, 15 and 23 ms). A real node also syncs, which wakes the same thread, so its gain is probably smaller. That was not measured.

Separately, `GOMAXPROCS=4` in place of 32 halved the relay's CPU time (4,617, 4,233 and 4,070 µs a round against 9,020, 8,643 and 8,095)
and lowered quorum p50 to 722, 662 and 632 µs. With 2 it was 1,122, 1,131 and 932 µs. That is a setting of the process, not of this package.

## One connection, when both sides dial

If only the lower index dialed, a pair with one-way dialing would fail half of the time, and a restarted member would wait for
its peers' backoff. So both dial, and the lower index selects one completed handshake with one byte. No frame precedes that
byte, so the redundant connection loses no message.

Restart to reachable took 32 to 39 ms, process start included, and 336 ms for 20 at once. Dials are not free: an idle node used
12 ms of CPU a second, and 26 ms with 20 peers down. That is why the backoff grows to 500 ms rather than stopping at 100 ms.
The cost is that a member that cannot dial, and was down for seconds, waits up to 500 ms.

## Reachability

Deadlines on reads would fire in a process that was itself paused, and during backpressure. So one ticker counts the ticks that a
reader spends inside one socket read, and the data path reads no clock. Each side also sends whether it is receiving, which reveals a
one-way partition to the side that still receives.

A paused process was reported after 1.06 to 1.20 s, and a one-way stall after 1.28 to 1.45 s, at both ends within 3 ms.
One node of 61, observed for 35 s at a load average of 60 to 88, reported exactly the 27 failures that were injected.
Silence first marks the link and closes it only after 4 s, so a 2 s pause costs no handshakes and no messages.

## Two processes with one key

"The newest connection wins" makes two processes evict each other forever. "The oldest wins" delays a restart after a power loss, whose
old connection is still open. So a member may have two connections, one for each process id, and both carry traffic.

Input on the old connection does not prove that its process lives: it may have been in a buffer. A duplicate is reported
only when both processes answer a probe that was sent after both had connected.

## Memory

Growing a receive buffer as bytes arrive is not enough: 20 peers can each send 8 MiB less one byte, and hold 160 MiB. A shared budget
alone lets them block everyone. So each connection has an allowance that needs no budget (1 MiB at 61 members), and larger messages
share 24 MiB with a 2 s timeout. A peer that was slow moves to a separate 8 MiB with a long timeout, so a slow honest link still progresses.

By calculation, 20 faulty peers can still delay an honest message above the allowance by about 14 s once a minute, or by 3.3 s
continuously. Latency-critical messages must stay below it.

Rereading the code found one more hole: a peer could reconnect repeatedly while its handler was blocked, and each replaced reader kept its
buffer. Readers are now limited to three for each member.

With 1,000 peers, an idle connection held 13.7 kB of heap and stack after a 200-byte message, 20 kB after 10 kB, and 48 kB after
200 kB. The growth is the input buffer of `crypto/tls`, which never shrinks.

## Large groups

Every pair keeps a connection. [scale-start.md](scale-start.md) has the cost of that at 1,000 nodes, and why unused links carry no heartbeats there.
