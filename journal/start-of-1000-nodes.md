# The start of 1,000 nodes on one machine, with two phases

## Problem

At `2e18a30f`, 1,000 nodes on an otherwise idle virtual machine with 32 cores of an AMD EPYC without AVX-512 IFMA were not ready after 60 s: 390 had not even
connected to a quorum. [scale-start.md](scale-start.md) and [large-groups-on-one-machine.md](large-groups-on-one-machine.md) have the earlier work.

The machine is saturated from the first process to the last opening entry, so the time is the sum of all work. A millisecond of work at each node costs 30 ms,
and one message between all pairs 1.5 to 3 s. Profiles are `perf` samples of 20 nodes, on a machine with IFMA of which other jobs took about a fifth.
All figures are single runs, and most runs combined several changes, so a change's own gain is its share of the profile before it.

## Connections on demand were not built

The rejoin needs direct answers from `q-1` peers, the survey of addresses dials as many, and the first term needs a request between all pairs. Dialing on demand
would only move the handshakes into the rejoin's window of 10 s. So every pair stays connected, and the mesh sets a floor: a mutual TLS 1.3 handshake takes 1.1 ms of
both ends in one process, of which a third is its cryptography. That is 17 s of the machine for 499,500 pairs, and 20 to 25 s with cold caches. **A start within 30 s
needs a collected rejoin and first term, and then connections on demand.**

## Changes

| Cost before | Change |
| --- | --- |
| The survey of addresses ran a second handshake with most peers: over a quarter of the first minute | It follows the transport's dials, which count as answers, and asks the other addresses in five bytes without TLS. |
| Roster validation ran twice, 10% of the first minute. The remaining prime-order checks were 7% of the time to a full mesh | A cache of valid keys, and a test of 80 random subset sums in place of one multiplication for each key. |
| The address book was written and synced each second, 3% | Its period grows with the member count. |
| Two threads: spinning, and the collector's wait for a descheduled thread | One thread on an oversubscribed host. Alone: the median node reached a quorum after 25 s against 31 s. |
| A reader's stack, 9 kB for each idle connection | It waits on a new goroutine: 2.4 kB, and 3 MB a node in place of 10. |
| 20 collections in the first 40 s of each node | At least 16 MiB of garbage between two, while the heap is small: 12 collections. |
| A heartbeat acknowledged every exchange, so it had three packets for two | A message that is no reply, and gets none, leads to a probe. |
| Each progress line, scrape and readiness probe sent up to `2f+1` time queries: 250,000 a second by calculation | A random sample of about 55, and none for a node that is not ready. |
| The first round built the tables of 1,000 keys, outlasted its opener's timeout, and was repeated | The tables are built at the start. |
| Members opened rounds beside a slow one, and time lapsed | A busy member waits again after each step of that round. |
| A busy relay paused from half of `max_round_age`, which its rounds regularly passed: 40% of the time | It pauses from 70%. |
| 6% of the opening entries reached the first relay before its term, and were repeated 25 s later | It keeps them. |
| Each member claimed its locks at 62 peers every 1.25 s | On a busy host only after the finishing timeout. |
| A busy member's new rank at each tick undid the wait for its handshakes. The first round omitted 249 members, four more followed, and early rejoin queries went unanswered | The wait has its own deadline, and a busy host repeats a query after 2 s. Ready after 53 s, against 60 in the run before. |
| When all members lost their currency, each surveyed all peers, which starved the rounds for over 10 s | A busy host takes the bounds from its poll's certificates: 0 requests against 68,352 at 101 simulated members. |

## Results

| Until, s, at the median node | `2e18a30f`, no IFMA | `ebe6dced`, no IFMA | `ebe6dced`, IFMA |
| --- | --- | --- | --- |
| Connected to a quorum | 60 or more | 24 | 24 |
| Trusted time | | 38 | 33 |
| Voting | | 44 | 38 |
| All nodes ready | | 73 | 53 |

With IFMA, `thousand-steady.toml` passed, with 100 MiB at the median node. `thousand-lying-sources.toml` was ready after 59 s, and failed 12 requests in a lapse of time. Without, `thousand-lying-sources.toml` had lapses of time throughout, and had not ended after 175 s.
A second start without IFMA, at `bdc7e8f2`, was not ready after 90 s, with 2,569 lapses at the 1,000 nodes. So 300 bulletins a second have not been measured.

## Options that failed or were not built

| Option | Result |
| --- | --- |
| A survey of 64 random addresses | It misses the only honest address that runs, which the full survey finds. |
| P-256 in place of X25519 | 75 against 117 µs at each end, about 1.5 s of the start. An earlier release then refuses the curve, and no longer logs the advice to upgrade. |
| A handshake or a record layer of our own | By calculation a third of the cost. It would be unreviewed cryptography, and the start would still take over 30 s. |
| The next regular round as the freeze check of a progress line | It costs nothing, but a freeze during the round passes it, and a round lasts half of its period there. |
| Requests for nonces and paths through the tree | Not built. On an idle machine both take the opener 0.1 to 0.25 s together, and a faulty forwarder could widen every round by the time of a repair. |

Wrong guesses:

- A start without trusted time for 85 s looked like a storm of rounds. It was an answer about holes that copied all heads once for each sender.
- `perf record -p` on a starting Go process misses the threads that appear while it attaches. Its totals were a quarter to two thirds of the truth, which looked like load from other jobs.

## What remains

- **Memory.** 22 MiB of each node's resident set are the binary's shared pages. The live heap is about 33 MB: 8 for connections, 4 for key tables, 3 for a minute of rounds.
  `crypto/tls` keeps the buffer of each connection's largest record, which had grown to 8.5 MB after two minutes and can reach about 30.
- **Time rounds** take about a quarter of the machine, and last 1.3 to 4 s. Their width of 0.1 to 1.5 s is added to each block.
- **Lapses.** A round takes 4 to 6 s while the machine is saturated, and two in a row outlast `max_round_age`. That happens during the first term's requests, and when all nodes
  answer searches. With `f` lying sources a round also needs the slowest honest node, and the wait for it can make the readings too wide.
