# Figures of the first release

These were in the manual at `f8b9345`, before delivery needed a confirmation and the relay was drawn.

## One machine

Commit `7a4f988` unless stated, Go 1.26.8. All nodes and the harness share a virtual machine that runs nothing else: 32 cores of an AMD EPYC
(family 25, model 1, 512 KiB of L2 a core), 125 GiB, and one ext4 disk. Its host has other tenants, and the slowest runs often
coincided with waits for the host's processors. No run is omitted. Figures are the median (range) of three runs, in ms unless stated.
[The journal](scenario-sweep.md) lists every run of this commit, among them the fault scenarios that have no figure here.

```sh
go build -o bin/ ./cmd/quorate ./cmd/quorate-harness
bin/quorate-harness run scenarios/steady.toml --quorate bin/quorate
```

### Reference load

61 nodes, 3,000 bulletins/s, 60 s. The baseline is [the first commit that held this load](baseline.md), under its own harness, on the same hardware at an earlier time.
Steal, the share of processor time that the host withheld, was at most 0.2% in the current runs, and 12 and 3% in the baseline's two slower runs.

| Figure | Current | Baseline | Target |
| --- | --- | --- | --- |
| Runs without a violation | 3 of 3 | 3 of 3 | Met |
| Latency p50 | 53 (52-53) | 83 (74-115) | |
| Latency p99 | 85 (84-86) | 356 (167-372) | 50: **missed** |
| Worst sender's p99 | 89 (87-90) | 408 (197-445) | 50: **missed** |
| Backlog trend, bulletins/s | -0.3 (-0.5 to -0.1) | -1.8 (-2.5 to -0.7) | No growth: met |
| Bulletin interval width, p50 | 13.4 (13.2-13.4) | 24 (22-34) | |
| Bulletin interval width, p99 | 36 (36-37) | 93 (52-127) | 25: **missed** |
| `/v1/time` width, p99 | 1.64 (1.63-1.64) | 1.64 (1.60-1.69) | 2: met |
| `/v1/time` latency, p50 | 0.48 (0.48-0.50) | 0.60 (0.56-0.87) | 1: met |
| `/v1/time` latency, p99 | 6.9 (6.8-6.9) | 12 (11-15) | 1: **missed** |
| CPU of all nodes, cores | 22.4 (22.4-22.4) | 22.1 (20.4-23.0) | |
| Highest peak RSS of a node, MiB | 94 (92-100) | 132 (113-134) | |
| Messages a bulletin, all nodes | 9.3 (9.3-9.4) | 7.9 (6.8-8.3) | |
| kB a bulletin, all nodes | 64.9 (64.8-65.1) | 63 (60-63) | |

The p50 is 2.6 times that of a lone bulletin on an idle group. [The processors](#roofline) are the bottleneck.
About 2.4 of the messages are the polls with which each node bounds its own lag, which the baseline lacks.

### Faults and other loads

61 nodes and 3,000 bulletins/s. The second column replaces `steady.toml` in the command above. No run broke a correctness rule, and only slow links caused refusals.
The first row is of commit `a15034d`, the third of `47ab5e1`, and the last five are of `1f37956`.

| Case | Scenario | p50 | p99 | Other figures | Target |
| --- | --- | --- | --- | --- | --- |
| 20 nodes absent | `absent-minority.toml --duration 15s` | 43 (41-44) | 67 (61-68) | Worst sender's p99 74 (70-95) | p99 50: **missed** |
| Relays killed, paused and slowed in turn | `relay-failover.toml --duration 24s` | 59 (58-62) | 219 (205-224) | Longest stall 130 (87-143) | Stall 500: met |
| Every link carries 1 MB/s for 15 s | `low-bandwidth.toml` | 6,435 (6,192-6,575) | infinite | 134 (109-140) bulletins/s are accepted meanwhile. Longest stall 1,572 (1,056-2,166) | 429 for the excess: met |
| Lone bulletins, 25 a run | `idle-then-peak.toml --duration 22s` | 20 (20-24) | 27 (24-35) | | No slower than at peak: met |
| The 7 s after a jump from idle to peak | The same runs | 65 (61-77) | 113 (99-122) | | The same: met |
| Three sites, 15 ms round trip | `three-sites.toml --duration 12s` | 185 (174-199) | 286 (267-304) | Worst sender's p99 310 (286-392) | p99 100: **missed** |
| 20 nodes killed, and restarted after 30 s | `kill-minority.toml` | 50 (50-57) | 251 (233-318) | The last is caught up after 6.4 s (5.4-7.4) | Catch-up 10 s: met |
| 20 lying time sources | See below | 66 (63-79) | 114 (105-126) | `/v1/time` width p99 1.68 (1.67-1.71) | Width 2: met |

In the failover and three-site runs, all peer traffic passes through the harness's TCP proxies, on the same cores.

The lying sources are the second event of `lying-sources.toml` alone, for 15 s: 20 sources are 600 µs off and claim an error of 1 µs.
`/v1/time` then answers in 0.58 (0.55-0.65) at p50 and 7.9 (7.7-9.7) at p99, which **misses** the target of 1 ms.
At least half of that is the machine's run queue: in single runs, four nodes at 3,000 bulletins/s had a p99 of 0.9 alone, and four nearly idle ones had 4.2 beside the 61.

## Byzantine members

Commit `7a4f988`: 61 nodes at 3,000 bulletins/s for 30 s, on the machine above, with the behavior in 20 members (`abandon-locks`: 45 s and 19 members).
[faults.md](../docs/faults.md#byzantine-members) describes the behaviors. In `twins.toml` each faulty member runs two processes, and all peer traffic passes through the harness's proxies.
A figure without a range is of one run. Steal was 13% for `backdate`, 11% for `churn-relays`, and under 5% otherwise.

```sh
bin/quorate-harness run scenarios/byzantine-mixed.toml --quorate bin/quorate --timeline
```

| Scenario | Runs that pass | p50 | p99 | Worst sender's p99 | Highest RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| `twins` | 3 of 3 | 172 (160-193) | 618 (602-800) | 828 (825-944) | 154 |
| `abandon-locks` | 3 of 3 | 166 (158-175) | 510 (506-641) | 615 (548-698) | 191 |
| `mixed` | 3 of 3 | 67 (60-71) | 253 (213-360) | 394 (382-621) | 157 |
| `backdate` | 1 of 1 | 87 | 216 | 333 | 97 |
| `slow-relay` | 1 of 1 | 125 | 203 | 212 | 91 |
| `stalling-relay` | 1 of 1 | 60 | 161 | 196 | 88 |
| `partial-relay` | 3 of 3 | 65 (61-68) | 160 (157-267) | 352 (237-354) | 97 |
| `replay` | 1 of 1 | 73 | 154 | 163 | 106 |
| `censor` | 1 of 1 | 82 | 146 | 155 | 94 |
| `churn-relays` | 1 of 1 | 89 | 145 | 157 | 92 |
| `crafted-signatures` | 1 of 1 | 81 | 137 | 147 | 85 |
| `withhold-certificates` | 1 of 1 | 62 | 130 | 146 | 90 |
| `flood` | 1 of 1 | 53 | 115 | 1,777 | 169 |
| `flood-relays` | 1 of 1 | 54 | 107 | 121 | 140 |
| `two-stamps` | 1 of 1 | 56 | 106 | 197 | 116 |
| `equivocate` | 1 of 1 | 58 | 104 | 190 | 101 |
| `drop-forwards` | 1 of 1 | 60 | 100 | 108 | 85 |
| `flood-forwarders` | 1 of 1 | 57 | 99 | 158 | 106 |
| `malformed` | 1 of 1 | 61 | 99 | 105 | 175 |
| `restore` | 1 of 1 | 55 | 96 | 111 | 117 |
| `delay-forwards` | 1 of 1 | 58 | 95 | 99 | 84 |
| `false-catch-up` | 1 of 1 | 57 | 95 | 99 | 153 |
| `extreme-times` | 1 of 1 | 59 | 94 | 98 | 89 |
| `false-rejoin` | 1 of 1 | 55 | 92 | 97 | 111 |
| `pick-readings` | 1 of 1 | 57 | 92 | 96 | 86 |
| `reject-all` | 1 of 1 | 57 | 88 | 93 | 87 |
| `invalid-votes` | 1 of 1 | 57 | 87 | 89 | 81 |
| `withhold-votes` | 1 of 1 | 55 | 86 | 88 | 85 |
| `silent` | 1 of 1 | 39 | 58 | 60 | 78 |
| `starve-leaves`, 101 nodes | 3 of 3 | 158 (152-160) | 278 (263-301) | 335 (297-359) | 111 |
| `delay-replies`, 101 nodes | 3 of 3 | 155 (149-181) | 261 (255-305) | 299 (266-322) | 122 |
| `drop-replies`, 101 nodes | 1 of 1 | 154 | 259 | 285 | 112 |
| `forge-replies`, 101 nodes | 1 of 1 | 158 | 259 | 283 | 114 |

The worst behavior is the result: **`twins`, with a p99 of 618 ms**, so the target of 50 ms is **missed**. The worst p99 of one sender is 1,777 ms, under `flood`.
The attacks use the same 32 cores as the honest nodes, and passing the
faulty relays takes up to a second, which sets the p99 of a run this short. The tree replaces the forwarders of `drop-forwards` before the load starts.

None of these 45 runs refused an honest sender's bulletin. The load leaves this machine little reserve, though: with 5 to 41% steal,
[at least seven of 95 runs](byzantine.md#three-passes-on-a-contended-host) of earlier commits **failed** with refusals.

`byzantine-soak.toml --rate 1000` passes with a p99 of 96 and an RSS of at most 172 MiB (one run, on the machine of [Large groups](#large-groups), whose disk is too small for 3,000/s).

## Separate machines

61 virtual machines with two processors each (AMD EPYC, family 26), which also run their part of the harness and a tunnel for all
traffic. Their speeds vary. Each figure is the range of three runs of 20 s at 3,000 bulletins/s, started from idle, in ms.
The clocks' uncertainty overstates a latency by up to 8 ms. [harness.md](../docs/harness.md#separate-machines) has the commands.

| Case | Commit | p50 | p99 | Worst sender's p99 | Target |
| --- | --- | --- | --- | --- | --- |
| One site | `25b9450` | 150-213 | 350-1,184 | 419-1,520 | 25: **missed** |
| One site, 20 members `mixed` | `25b9450` | 191-198 | 1,265-2,099 | 1,481-infinite | 25: **missed** |
| Three sites, 15 ms round trip | `c7a51b1` | 223-231 | 567-605 | 664-731 | 100: **missed** |

All three `mixed` runs **fail** that scenario's limit of 1 s on the p99, which the first 2 to 5 s set, and in one 0.3% of the bulletins got 429. No other run
refused a bulletin. Allocations differ in speed: [the journal](scale-tree.md#the-cost-at-61-nodes) has alternating runs with an earlier commit.

Two fault tests ran once each on such machines:

- **Ten minutes of equivocation and flooding** (`byzantine-soak.toml`, 61 nodes, 3,000/s, `c7a51b1`) passes. RSS levels off at 173 MiB
  or less, pending data on disk levels off, and the p99 is 529 ms.
- **Power loss** (16 nodes, 2,000/s, `45076a1`): five machines, then all at once. Each node, started alone, served every record that
  it had streamed before, and the checker found no violation.

## Roofline

| A bulletin needs | Amount |
| --- | --- |
| One-way network trips | 8, and 2 more through the forwarding tree |
| Syncs in sequence | 3 |
| Signature checks at every node | 41 for each block, and 2 for each batch: about 6,500 a second at 75 blocks a second |
| Bytes to every node | About 1,000, for a body of 600 |
| Messages | About 160 for each block, and 2 for each batch |

A bulletin waits for one block and travels in two, so its latency is at least 2.5 block cycles on average.

**One machine** is bound by the processor. Signature checks take 45% of the time, at 21 to 33 µs each under load; syncs, sockets, HTTP and
the scheduler take 6 to 10% each. A p99 of 25 ms needs about 150 blocks a second. The checks alone would then take 13 to 21 of the 32 cores,
beside the 12 that the other work takes now. Keeping the data in memory gains only 9 ms at p50.

**Separate machines** have a round trip of 1.1 ms and a sync of 0.3 ms. With four verifications of about 1 ms, the floor is near 10 ms,
and the measured p50 is ten times that. The network's own p99 for one exchange with all 60 peers is 9 to 13 ms. The bottleneck is the
relay's two processors: a cycle takes about 23 ms, of which 10 go to exchanging certificates and ready entries with some 30 senders.

[The journal](block-path.md) has the gain of each change, and measured prototypes with fewer trips, with two relays, and with payloads that bypass the relay.

## Other loads

The machine had 32 cores of an AMD EPYC (family 25) unless stated, and figures are the median (range) of three runs.

### Batch endpoint

Commit `1f37956`: `batch.toml --nodes N`, with 200 bulletins a request, and with `rate` and a `duration` of 6 s edited in the file.
The target is 100,000 bulletins/s at 61 nodes with a p99 of 250 ms. It is **missed**: the highest such rate is between 9,300 and 14,300,
near [the limit of the disk](#bulk-data). Above it the excess gets 429 without a collapse, as the target requires.

| Nodes | Nominal bulletins/s | p50 | p99 | Got 429 |
| --- | --- | --- | --- | --- |
| 61 | 5,000 (4,700 sent) | 53 (48-60) | 121 (101-145) | None |
| 61 | 10,000 (9,300 sent) | 73 (70-81) | 151 (149-152) | None |
| 61 | 15,000 (14,300 sent) | 125 (122-155) | 254 (241-362) | None |
| 61 | 100,000 | infinite | infinite | 75 to 76% |
| 4 | 100,000 | 25 (25-33) | 82 (74-85) | None |
| 4 | 150,000 | 47 (44-53) | infinite | 4% |

### Bulk data

Commit `1f37956`, 61 nodes.

| Case | Scenario | Result | Target |
| --- | --- | --- | --- |
| 10,000 bulletins at once | `burst.toml --duration 10s` | The last after 1,314 (1,148-1,436) | 250: **missed** |
| The other senders during that burst | The same runs | p50 293 (254-324), p99 491 (404-509) | Barely affected: **missed** |
| The reference load beside five bodies of 256 KiB a second | `large-bodies.toml --duration 12s` | p50 75 (69-102), p99 138 (134-202) | Unchanged p99: **missed** |

The disk sets these limits. Each bulletin is 61 copies of 690 bytes, and a node writes 2.4 times its payloads, chiefly to the log and the archive.
A disk of 1.4 to 2.1 GB/s therefore carries 14,000 to 21,000 bulletins/s, and needs 200 to 300 ms for the log of the burst alone. The processors
would carry 33,000. [The journal](bulk.md) has the derivation.

### Evidence

From one node's data after each run with lying sources, kept with `--dir`.

| Figure | Value | Method |
| --- | --- | --- |
| Bytes on disk a bulletin, without its body | 284 (264-291), of which 47 are rows and index. The target of 512 is met. | The `archive-*`, `rows-*` and `index-*` files. Ids are included, and the log of bounded size is not. |
| Verification on 8 cores | 178,000 (157,000-183,000) bulletins/s | `taskset -c 0-7 quorate verify`, including its start, on a cached export of 45,088 bulletins (42 MiB) |

## Compared with other systems

Commit `1002d6a` on the same hardware: 61 nodes for 15 s, seeds 1 to 3, with the systems in turn on one machine.
[bench/README.md](../bench/README.md) has the method and the differences between the systems. CometBFT v0.40.1 also orders bulletins
across senders. All-to-all echo and ready has no signatures, evidence, time intervals or recovery.

```sh
go -C bench run ./cmd/compare --cometbft-setting consensus.timeout_propose=3s --cometbft-setting consensus.peer_gossip_sleep_duration=100ms
go -C bench run ./cmd/compare --absent 20
go -C bench run ./cmd/compare --rate 500
go -C bench run ./cmd/compare --rate 500 --absent 20
```

| Bulletins/s | Absent | System | p50 | p99 | Messages a bulletin | kB a bulletin | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3,000 | 0 | quorate | 53 (50-63) | 84 (79-168) | 6.7 | 63 | 22.1 |
| | | All-to-all | 54 (51-55) | 92 (85-92) | 121 | 213 | 26.0 |
| | | CometBFT | 10,576 (9,498-infinite) | 15,316 (13,638-infinite) | 179 | 733 | 21.1 |
| 3,000 | 20 | quorate | 42 (40-42) | 65 (64-66) | 5.5 | 46 | 17.1 |
| | | All-to-all | 42 (42-43) | 50 (49-50) | 55 | 95 | 20.0 |
| | | CometBFT | 3,524 (3,322-10,105) | 8,115 (6,479-17,412) | 108 | 340 | 17.9 |
| 500 | 0 | quorate | 30 (30-31) | 47 (47-50) | 47 | 128 | 21.4 |
| | | All-to-all | 41 (38-44) | 53 (48-61) | 734 | 305 | 24.8 |
| | | CometBFT | 553 (551-554) | 1,716 (1,118-1,806) | 1,478 | 698 | 24.7 |
| 500 | 20 | quorate | 28 (28-28) | 41 (40-44) | 32 | 84 | 14.1 |
| | | All-to-all | 41 (40-41) | 47 (47-47) | 329 | 137 | 16.4 |
| | | CometBFT | 835 (798-1,749) | 5,631 (3,452-6,329) | 375 | 294 | 11.0 |

- **At 500 bulletins/s, which CometBFT sustains, quorate's p99 is 22 to 38 times lower** for the same seed, and 78 to 160 times with 20 absent.
  That meets the target of 10. [Other tuning](comparison.md) of CometBFT may reduce it.
  At `7a4f988`, on [another machine with 15% steal](scenario-sweep.md#on-another-machine), it is 16 to 36 times lower with no node absent.
- **CometBFT does not sustain 3,000 bulletins/s here,** so those rows measure its backlog. In one run it left 42,689 bulletins undelivered a minute after the load.
- **All-to-all has about quorate's latency,** and a lower p99 at 3,000/s with 20 absent. quorate sends 10 to 18 times fewer messages, and 30 to 60% of the bytes.
  These counts predate the polls, which add about 7,300 messages a second.

## Large groups

### Real processes on one machine

All nodes and the harness share a virtual machine with 32 cores of an AMD EPYC (family 26), 125 GiB and one ext4 disk. Other jobs ran beside them, and took up to
14% of the processors where that was sampled. Unless stated, the runs are of commits from `55f0a97` to `a6d125b`, with default settings, except that two had a publish queue limit of 10 s. Each cell lists every run, and latencies are in seconds.
No run gave a wrong record or a wrong time at an honest node.

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/quorate ./cmd/quorate-harness
bin/quorate-harness run scenarios/large-steady.toml --quorate bin/quorate
```

**301 nodes** are all ready 12 to 15 s after a cold start without faults, of which 10 s are the wait of every rejoin.

| Scenario | Bulletins/s | p50 | p99 | Messages a bulletin | Highest RSS, MiB | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `large-steady.toml`, six runs of `25b9450` | 1,000 | 0.85-1.9 | 1.6-3.2 | 12-14 (three runs) | 90-107 (three runs) | passes |
| The same, `--rate 1500` | 1,500 | 1.7 | 3.1 | 6.9 | 136 | passes |
| The same, `--rate 3000 --duration 10s` | 3,000 | 4.6 | infinite | 7.1 | 153 | **fails**: 23% got 429 |
| `lying-sources.toml --nodes 301 --rate 300` | 300 | 0.50 | 1.1 | 66 | 101 | passes |
| `large-mixed.toml` | 300 | 0.58 | 1.7 | 72 | 158 | passes |
| `large-byzantine-mixed.toml` | 100 | 2.0, 1.0 | 5.6, 2.4 | 187, 100 | 169, 168 | passes |
| `byzantine-mixed.toml --nodes 301 --rate 300` | 300 | 1.8 | 6.6 | 65 | 172 | **fails**: 16 got 504, and its limit on p99 is 1 s |

With 6 to 12% steal `large-byzantine-mixed.toml` can **fail** on availability: it did in [one run of two](relay-selection.md#twins-and-what-else-prolonged-a-change-of-relay) at each of `26956f4` and `7a4f988`.
`large-steady.toml` and `large-mixed.toml` pass at `7a4f988` (one run each).

The target of 3,000/s with a p99 of 0.6 s is **missed**. That rate needs about 1.8 GB/s of a disk that writes 1.1, and with the data in memory the
processors limit it to about 2,200/s. A block with entries of most senders takes 0.2 s of the whole machine in signature checks.
`mixed.toml` needs `3n²` file descriptors for its proxies, so `large-mixed.toml` replaces its twins and its partition with kills and bad counters.

**1,000 nodes** start, serve time and deliver, but they leave this machine no reserve. Each has 3% of a core. Time rounds take 45% of the machine
and a certificate 0.5 s of it, so a round that meets a block sometimes ends after `max_round_age`, and the nodes answer 503 until it does.

| Figure | Runs | Target |
| --- | --- | --- |
| Cold start until every node is ready, s | 42, 42, 46, 67, 78, 83; four more were stopped, at 60 or 90 | 60: met in three runs of ten |
| Of that, until every node has a quorum of connections, s | 19 to 40, and at most 26 in those three | |
| Peak RSS of the median node, MiB | 75 to 86 | 100: met |
| Peak RSS of the highest node, MiB | 101 to 168 | 100: **missed** |
| `thousand-steady.toml`, 20 bulletins/s: p50, s | 4.0, 5.3, 5.6, 5.9 | |
| Of its 215 bulletins, not acknowledged | 0, 13, 53, 1 | The first run passes, with a p99 of 6.0 s |
| The same, `--rate 2`, one run | Passes: p50 2.8 s, p99 4.4 s | |
| `thousand-lying-sources.toml`, the one run of two that started | Every interval is correct and the sources are flagged. Time lapses, and 439 nodes miss the deadline for their last bulletin. | **Fails** |
| Four runs of `25b9450` on a busier machine | Three are not ready within 60 s, and one leaves 88 bulletins unacknowledged. | All **fail** |

`thousand-steady.toml` stops if the start takes over 60 s: add `--startup 60s` to allow twice that. No Byzantine scenario was run with 1,000 processes on one machine.
[The journal](scale-start.md) has the profiles.

### On separate machines

Real processes, started from idle, on virtual machines with 8 cores that also run their part of the harness and a tunnel for all traffic.
**Members share machines:** 301 run on 38 (commit `fb97118`), and 1,000 on 159 or 160 (`49e8692`). Faulty members share only with each other. Other tenants took up to
half of single machines. Each cell lists every run, in ms. The clocks' uncertainty overstates a latency by up to 10 ms, or 29 ms under `mixed` at 1,000 nodes, where the nodes also logged a trace.

```sh
quorate-harness prepare scenarios/large-byzantine-mixed.toml --nodes 301 --rate 3000 --hosts ... --dir cluster
```

| Nodes | Scenario | Bulletins/s | p50 | p99 | Messages a bulletin | Median, highest RSS, MiB | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 301 | `steady`, 20 s | 3,000 | 195, 182, 198 | 318, 303, 312 | 10.4-10.5 | 83-85, 104 | passes |
| 301 | The same, `--skew 0` | 3,000 | 309 | 511 | 8.8 | 95, 123 | passes |
| 301 | `lying-sources` | 3,000 | 147 | 235 | 12 | 95, 122 | passes |
| 301 | `large-byzantine-mixed` | 3,000 | 275, 269, 310 | 3,105, 2,663, 2,495 | 9.2-9.8 | 140-145, 177 | passes |
| 1,000 | `steady`, 12 s | 3,000 | 469 | 848 | 16 | 81, 107 | passes |
| 1,000 | `lying-sources` | 3,000 | 628 | 1,121 | 14 | 102, 136 | passes |
| 1,000 | `large-byzantine-mixed` | 1,000 | 641, 512 | 1,070, 1,119 | 69, 73 | 174-179, 217 | passes |
| 1,000 | The same | 3,000 | 40,052 | infinite | 48 | 184, 322 | **fails**: 26% not acknowledged |

Messages are those of the honest nodes. `large-byzantine-mixed.toml` allows a p99 of 10 s; no run is within the 1 s of the 61-node `byzantine-mixed.toml`.
In the two runs at 1,000 bulletins/s, the faulty relay was replaced before the load began. In every run the standby was honest.

No run gave a wrong record or a wrong time. [The failed run](scenario-sweep.md#large-groups) included a machine with 53% steal, which the other 1,000-node runs omit.

| Target | Result | Bottleneck |
| --- | --- | --- |
| p99 of 100 ms at 301 nodes | **missed** | A cycle takes about 70 ms, of which 40 go to a quorum of votes, and a bulletin takes about three. The relay uses 0.7 to 0.8 cores, and a node 0.27. |
| p99 of 300 ms at 1,000 nodes | **missed** | Processors. In a profile of `febce5c` under attack, signature checks took 37% of a node's time, on machines that were 60 to 85% busy. |
| The same with `f` Byzantine members | **missed** | Replacing the faulty relay and clearing the backlog takes 5 s at 301 nodes, after which each second's p99 is 0.3 to 0.8 s. At 1,000 nodes the group then delivers about 3,000/s, with no reserve for a backlog. |
| At most 60 messages a bulletin at 301 nodes | met | |
| RSS of 100 MiB at 1,000 nodes | met by the median node in the short run, **missed** by the highest | The connections take about 20 MB, and garbage between collections 26. |
| RSS of 256 MiB under attack | met, except in the failed run | [Not against every attack](../docs/guarantees.md#known-limits) |

The cycle times are from separate traced runs. [The journal](scale-tree.md) has the other designs, erasure-coded shares among them.

### Cost of a bulletin

![Messages, bytes and CPU of a bulletin against the number of nodes](../docs/images/scale.svg)

Each point is one run of 20 s without faults or refusals, of commit `899ec44`, whose tree has no distributors. Each member has its own 2 cores, except that at 1,000 nodes eight share 8 cores.
With distributors the busiest node sends 13 to 14 kB a bulletin at 301 nodes and 23 kB at 1,000, in the `steady` runs above. The median node is a leaf, which sends
little and receives about 1 kB a bulletin. The busiest is the highest value of each measure. Busy nodes make larger and fewer blocks, so a
bulletin bears less of their fixed cost. A change of relay raises the median node's bytes, which probably explains the even run at 61 nodes.

| Nodes | Senders | Messages sent: median, busiest | Bytes sent: median, busiest | CPU in µs: median, busiest |
| --- | --- | --- | --- | --- |
| 16 | Zipf | 0.096, 0.55 | 50, 12,736 | 110, 180 |
| 16 | even | 0.11, 0.68 | 63, 13,940 | 118, 195 |
| 61 | Zipf | 0.093, 0.48 | 48, 9,066 | 92, 159 |
| 61 | even | 0.1, 0.41 | 424, 7,874 | 105, 129 |
| 301 | Zipf | 0.014, 0.15 | 3, 16,825 | 65, 183 |
| 301 | even | 0.015, 0.14 | 5, 19,490 | 76, 187 |
| 1,000 | Zipf | 0.0066, 0.42 | 2, 34,176 | 87, 253 |
| 1,000 | even | 0.009, 0.26 | 3, 42,240 | 133, 328 |

`go -C bench run ./cmd/plot < docs/images/scale.csv > docs/images/scale.svg` draws the plot from [its data](../docs/images/scale.csv).

### Traffic in simulation

These figures are from the [simulator](../docs/testing.md#large-groups), not from real processes. They count the broadcast messages of the whole group
for each delivered bulletin, at 3,000 bulletins/s of 600 bytes from Zipf senders. Time rounds and the forwarding tree are left out. Verification takes no
time there, so blocks leave at the highest allowed rate. Each figure is the median and range of seeds 0 to 2.

| Nodes | Messages, no faults | kB, no faults | Messages, `f` faulty | Of those, sent by honest nodes | kB, `f` faulty |
| --- | --- | --- | --- | --- | --- |
| 16 | 4.5 (4.5-4.6) | 17 | 8.5 (5.4-9.0) | 4.0 (2.6-4.2) | 32 (23-35) |
| 61 | 13.6 (13.6-13.7) | 82 | 33 (17-35) | 14 (12-14) | 193 (90-230) |
| 301 | 16.6 (16.5-16.6) | 411 (410-412) | 55 (18-116) | 28 (7-58) | 413 (412-856) |
| 1,000 | 16.1 (16.0-16.1) | 1,313 (1,309-1,324) | 81 (52-83) | 26 (17-27) | 2,559 (1,340-2,883) |

The totals with faulty members include their own floods, which no budget limits in the simulator. Each change of relay costs `n²` small messages,
and those were two thirds of the worst run at 301 nodes. The command is `go test ./internal/sim -run TestLargeGroup -v -timeout 0 -members 301 -faulty 100 -first-seed 0 -load 5s`;
at 1,000 nodes the load lasts 1 or 2 s.

### Certificates

Certificates are lists of Ed25519 votes at every group size. The table compares one node's verification of one certificate with a BLS12-381 aggregate,
which the product does not use. Times are the median of three runs of `go -C bench run ./cmd/certificates`, on one core of a shared 32-core AMD EPYC machine, with the faster of two BLS libraries.

| Nodes | Ed25519 | BLS, each voter's own interval | BLS, 8 quantized intervals | BLS, one common interval |
| --- | --- | --- | --- | --- |
| 16 | 0.22 ms, 917 B | 4.6 ms, 283 B | 3.8 ms, 226 B | 1.2 ms, 93 B |
| 61 | 0.81 ms, 3.4 kB | 16 ms, 913 B | 3.8 ms, 286 B | 1.3 ms, 153 B |
| 301 | 3.3 ms, 17 kB | 66 ms, 4.3 kB | 4.0 ms, 606 B | 1.5 ms, 473 B |
| 1,000 | 12 ms, 55 kB | 231 ms, 14 kB | 4.1 ms, 1.5 kB | 2.3 ms, 1.4 kB |

[The journal](certificates.md) has the ranges, the relay's costs, the cost in interval width, and the reasons for one scheme.

## History size

Commit `5c021b5` on that machine: 4 nodes and bodies of 100 bytes, from a cold page cache. Each figure is the
median (range) of three runs on the same data. Within a run, a short read is the median of 9 and a restart of 3.

```sh
go -C bench run ./cmd/history --dir /var/tmp/history
```

| Through HTTP, ms unless stated | 100,000 bulletins | 10 million | CLI at 10 million |
| --- | --- | --- | --- |
| Restart of an idle node until it serves reads | 48 (47-59) | 56 (55-61) | |
| Restart until ready, s | 2.1 (2.1-2.1) | 2.1 (2.1-2.1) | |
| Peak RSS after a restart, MiB | 35 (35-35) | 39 (38-44) | |
| Peak RSS after all reads, MiB | 51 (48-56) | 68 (64-68) | |
| Get | 0.8 (0.8-1.0) | 1.1 (1.0-1.2) | 12 (11-14) |
| Proof | 2.2 (2.0-2.4) | 2.8 (2.1-3.0) | 14 (13-15) |
| Query by id | 1.2 (1.0-1.2) | 1.9 (1.5-2.0) | 13 (11-14) |
| Query by sender | 3.7 (3.4-4.6) | 3.7 (3.3-4.9) | 15 (14-17) |
| Query by a common topic | 2.8 (2.6-3.0) | 2.3 (2.2-3.2) | 14 (13-16) |
| Query by a rare topic | 18.0 (16.6-19.3) | 19.5 (18.2-24.1) | 30 (28-37) |
| Query by time | 3.2 (2.9-3.2) | 3.0 (2.9-3.5) | 14 (13-16) |
| Query by sender and time | 4.3 (4.2-4.3) | 5.5 (5.0-6.2) | 17 (17-19) |
| Query by topic and time | 4.3 (3.6-4.8) | 5.6 (4.4-6.3) | 17 (16-18) |
| Query by sender and topic, no match | 0.9 (0.8-1.1) | 1.5 (1.3-1.7) | 11 (11-13) |
| Stream 12 records after given sequences | 4.4 (4.1-4.6) | 5.1 (4.6-5.2) | 18 (16-18) |
| Stream everything, s | 0.22 (0.22-0.25) | 25 (24-30) | 41 (40-45) |
| Export and verify everything, s | 0.55 (0.53-0.56) | 43 (42-44) | 43 (41-44) |
| Catch-up from empty, s | 2.1 (2.1-2.3) | 71 (70-73) | |
| Peak RSS during catch-up, MiB | 76 (73-77) | 151 (142-155) | |

A hundred times the history adds about 10 ms and 4 MiB to a restart, and at most 1.5 ms to a short read. The CLI adds about 11 ms, chiefly to start its process.
It streams at 60% of the rate of HTTP, since it decodes every record and encodes it again. RSS during catch-up rises until
[about 4 million bulletins](history-size.md), and then levels off.
