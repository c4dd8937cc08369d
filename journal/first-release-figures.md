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

`byzantine-soak.toml --rate 1000` passes with a p99 of 96 and an RSS of at most 172 MiB (one run, on the machine of [Large groups](../docs/performance.md#large-groups), whose disk is too small for 3,000/s).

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
