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

## Rules and limits in detail

As built at `dea746a49`.

### Addresses

An address is a hint, and the key decides. While a member is unreachable, a node dials each of its candidates, at most 10, in this order:

| Candidates | Count |
| --- | --- |
| Where the member last answered, or announced a move to | 2 |
| Its *record*: its own roster address, which it signs and sends in each handshake | 1 |
| The adopted roster, the applied copy of it, and a successor for which the node waits | 3 |
| The latest addresses in `roster_file`, which the node checks each second | 3 |
| Its record as another member relays it | 1 |

- A node on a new disk needs one honest member whose correct address is in `roster_file`, or that can dial its `peer_listen`.
- `peer_address` replaces all candidates of that member.
- A candidate that does not answer delays the next by 125 ms, or 2.5 s at 1,000 members.
- Each second a node asks one peer for the records of up to 32 unreachable members. A peer cannot forge one.
- A faulty member can announce any `HOST:PORT` as its own, and so cause TLS handshakes there, at most 16 at once. Set `peer_address` or a firewall rule to restrict that.
- The status has the first candidate as `address`, and the errors of the others in `last_error`.

### Failure detection

| Event | Up to 100 members | 1,000 members |
| --- | --- | --- |
| Heartbeat on an idle connection | after 0.75 to 0.9 s, then every 0.5 s | none, and a probe after 100 to 300 s |
| A message that is no reply, and gets none | the heartbeat | a probe after 10 s |
| A peer is unreachable | 1.4 to 1.5 s after its last byte, at both ends | 25 to 30 s after an unanswered message or probe |
| A silent connection is closed and redialed | 4 s after its last byte | 80 s after that message or probe |
| A peer that reads nothing is disconnected | after 30 s | after 10 min |
| Delay between dials | 10 ms, growing to 0.5 s | 4 s, growing to 10 s |

Above 100 members the periods are proportional to `n`, so a node sends about five probes and answers a second at any size.
A closed connection is noticed at once. A paused or partitioned peer that a node does not talk to can stay `reachable` there until the next probe.
Once one peer falls silent, the node probes all idle ones, so a node that is cut off knows it within twice the time in the table.
`quorate status` shows why each unreachable peer is unreachable.

### Starting

Up to 100 members, a starting node dials all peers at once. In a larger group it dials the next `n/2` members of the roster, 32 at a time.
A dial counts against that limit for at most 2.5 s at 1,000 members. The node dials the others once no further peer has connected for 5 s, so a pair that starts together runs one handshake.
It then [asks](../docs/epochs.md#nodes-that-miss-a-change) the addresses that it has not dialed whether they run its epoch. That question and its answer use no TLS, so anyone can learn a node's epoch.

Every pair stays connected, because a rejoin needs direct answers from `q-1` peers. An idle connection takes about 11 kB at each end, and up to 20 kB more once it has carried a large message.

### Limits

| Resource | Bound |
| --- | --- |
| Message | 8 MiB, doubled until it holds the largest chain of links with a window of payloads. With the default window it is 16 MiB from 390 to 1,001 members. |
| Allowance of one connection | 32 MiB / (`f`+1), at least 64 KiB |
| Send queue | One message of any size, or the allowance. Above that, up to 8 MiB while all queues total under 32 MiB. Further messages are dropped. |
| Receive buffer | The allowance, rounded down to a power of two. Larger messages share four times the message limit, and must arrive within a timeout. Peers whose transfers take over 0.5 s a minute leave one of those four to the others. |
| Inbound handshakes of a member | 10 a second, or 500/`n` if that is less, after a burst of 10, from the host that the node last dialed for it or from which it last connected. No other host can delay them. |
| Other inbound handshakes | `n`+64 at once, 500 a second, 16 KiB each. At the first limit, the oldest one of the busiest host is closed. At the second, up to 25 hosts may still start 10 a second each, and further connections are closed at once. An IPv6 /64 prefix counts as one host. |
