# Narrowing trusted time with pings

## Problem

`/v1/time` should be at most 2 ms wide at p99, with ±100 µs sources and 20 liars among 61 members. A round alone is about twice as wide as the
opener takes to collect nonces, and liars control that time. The protocol also runs all day, so its idle cost matters.

## Options

Simulated figures use the model in [time-rounds.md](time-rounds.md). They are the p99 width at 61 members.

| Behavior of 20 members | Rounds only | With pings |
| --- | --- | --- |
| None | 2.21 ms | 1.45 ms |
| Readings that cover everything | 2.32 ms | 1.58 ms |
| Openers that delay paths | 4.24 ms | 1.44 ms |
| Paused | 5.49 ms | 1.59 ms |

A pong that carries the peer's own interval would be simpler. It was rejected because the result would no longer rest on signed, reliably broadcast
readings. Estimating each counter's real rate would remove most of the drift term, but the promise is made for the worst rate within the bound.

Each side of the result is about the (f+1)-th tightest bound, so what matters is the age of the 21st freshest useful ping, at 400 µs of width a second.
Pings are therefore spread evenly, and their rate follows the width.

Real figures: 61 processes on one shared 32-core AMD EPYC virtual machine, with other jobs running (load average 30 to 110). CPU is that of an idle
`quorate dev --nodes 61` over 10 s, minus the same with the timekeeper disabled. That difference also includes whatever else a node does only once it has time.

| Ping rate | Messages a node and second (simulated) | Cores, all nodes | Idle width, p50 / p99 |
| --- | --- | --- | --- |
| None | | 0.61 | |
| Every peer in 2 s, or 1 s above 1.6 ms | 72 | 1.10 | 1.27 / 1.43 ms |
| **Every peer in 5 s, 2 s above 1.5 ms, 1 s above 1.7 ms** | 36 | 0.97 and 0.76 | 1.51 / 1.64 ms |

The slowest cycle later became 3.3 s, when pongs began to expire: see [time-repair.md](time-repair.md).

The estimate for pings had been 0.15 cores. It was 0.5, about 130 µs a message, probably because each one wakes idle threads.

With 20 lying sources, the width depends on how long processes wait for a core:

| Bulletins a second | Machine load | Width, p50 / p99 |
| --- | --- | --- |
| 300 | 96 to 125 | 1.59 / 2.19 ms |
| 1,000 | 128 to 172 | 1.79 / 4.73 ms |

Both miss the target. Neither is a measurement on an otherwise idle machine. No interval missed true time.

## Reading the time

`GetInterval` runs for every vote and bulletin. It first took 908 ns: Go has no vDSO call for `CLOCK_MONOTONIC_RAW` or `CLOCK_BOOTTIME`, and a system call
took 323 ns. A suspend also moves the wall clock against the monotonic one, and `time.Now` reads both in 69 ns, so `CLOCK_BOOTTIME` is now read only when
that difference changes. `GetInterval` takes 489 ns.
