# The drawn relay, and the cost of confirmation

Problem: with a public order of relays, 20 liars raised the p99 from 85 ms to 600-800 ms. [The earlier design](relay-selection.md) had ranks, skips,
a standby, side relays, probe batches and subscriptions. [The architecture](../docs/architecture.md#relays) has the rule that replaced them.

Unless stated, figures are p50 / p99 in ms of single runs of 9 to 15 s, at 61 nodes and 3,000 bulletins/s. The hosts had other tenants, and
`f8b9345` alone gave 57 / 97, 86 / 138 and 93 / 280 on one 32-core machine. Only large differences mean anything.

## Rejected: no relay

The commit "Prototype: a leaderless skeleton, as a rejected design" has the code. Each node signs one vote a round and sends it to all (*mesh*), or to a group of
about √n that forwards it (*grid*). It has real sockets, signatures, syncs and HTTP, and no fault handling. An outside check measured it on AMD EPYC family 26.

| Set-up | `f8b9345` | Mesh | Grid |
| --- | --- | --- | --- |
| One 32-core machine, three runs | 65-70 / 106-116 | 78-85 / 147-156 | 65-70 / 94-123 |
| The same, without signature checks | | 52 / 82 | |
| The same, 20 faulty: `mixed`, or silent for the skeleton | 76-111 / 404-652 | 38-96 / 52-148 | 44 / 68 |
| 61 machines of 2 cores | 126 / 386 | 86 / 117 | 64-67 / 91-93 |
| The same, 20 faulty | 155 / 848 | 78 / 112 | 71-73 / 100-110 |
| 301 nodes on 38 machines of 8 cores | 182-198 / 303-318 | | 365 / 1,081 |

It gains nothing on one machine without faults, and loses at 301 nodes. On small separate machines it is still ahead of the product.

## What each fix of correctness costs

| Fix | Cost in latency |
| --- | --- |
| Confirmation before delivery | One more cycle of about 12 ms, on one machine. A lone bulletin takes 29.6 ms, against 20. Under load a bulletin takes 5.6 to 7 cycles. |
| Complete answers | A search waits about 41 ms for its poll. Publishing and streams do not. |
| Release times from confirmations, the bound on a repaired source, backoff of opening entries | No step on a bulletin's path. They were not measured separately. |

## Variants of the block path

`7960da0` selects these with environment variables.

| Variant | One machine | 61 machines, at one member, without changes of relay |
| --- | --- | --- |
| First version, with a forced rotation of relays | 99 / 184, 122 / 307, 185 / 442 | 145 / 227 |
| Every entry leaves at once | 87 / 138 | 106 / 174, without receipts |
| Small batches leave with the vote (kept) | 85 / 147 | 99 / 153, without receipts |
| All entries leave with the vote | 100 / 223 | |
| The relay waits for the ready entries | 86 / 158 | 152 / 225 |

On separate machines the relay is bound by packets, so receipts now travel with votes. At 300 bulletins/s one machine still needs 21.5 cores for 54 / 76: the cost is per cycle.

## Wrong guesses about the election

- **Rotate early to learn a reference.** Each change cost a backlog, which made the next relay look slow: 8 to 17 changes in a run without faults. A missing reference
  now counts as 2.2 times the member's floor, and a new relay gets four longer cycles.
- **Start the term at the `q`-th request.** Among the first `q` the liars hold half of the tickets, and the block in flight was sent twice. Hence the handover.
- **Give all large batches a small share of a block.** An honest sender of 600 kB/s passed 32 KiB a batch after a stall, and then queued behind 20 flooders: 4,975 refusals.
  Only batches that already have an echo certificate get the small share now.
- **Backoff alone suffices on slow links.** `low-bandwidth.toml` then had 10 to 17 changes, and 900 to 1,900 bulletins got 503 or 504. Replaced relays left members without
  blocks, so retries, fetches and pushes filled the links. Steeper backoff, longer fetch delays and suppressed claims of omission each changed little. Only evidence that the relay
  cannot influence helps, so the probe of the first release is back in a smaller form.
- **Time a probe's two replies at the prober.** The peer's busy uplink sent them together. The peer now reports the gap.
- **A fast cycle disproves a slow probe.** Small blocks are fast on slow links too.
- **Leave the window open during a probe.** Senders signed batches of 60 kB in the first 0.3 s, each of which then took 1.4 s.
- **Let slow terms double the timeout eight times.** `late-stall` caused 20 changes in 30 s, and then stalled the group for 4 s, with 9,996 refusals. The bound is now two doublings.

With the probe, `low-bandwidth.toml` has 1 to 8 changes and still fails: 2 to 612 publishes get 503 or 504 (seven runs), where `f8b9345` has none. A larger share for large batches did not help.
The first release also wrote a block's copies one after another, so that the two hops overlapped and time messages passed between them. That is the next thing to restore.

## Not built

No successor is drawn in advance, since its name would be predictable for a whole term. [Racing successors](relay-change.md) were measured later.
A ticket exchange costs one round of `n²` small messages at each change.

## On 61 machines of 2 cores

Checked runs of 9 s, on one allocation. The first seconds, with the first faulty relay, set the p99 of so short a run.

| Scenario | `f8b9345` | Before the order of classes changed | `fa6179e` |
| --- | --- | --- | --- |
| `steady` | 165 / 328 | 113 / 169, 123 / 288, 119 / 182 | |
| `mixed` | 147 / 912 | 129 / 540, 162 / 379, 160 / 744 | 151 / 302 |
| `censor` | | 108 / 184 | |
| `slow-relay` | | 120 / 193 | |
| `frame-relays` | | 155 / 392 | |
| `drop-forwards` | | | 107 / 275 |
| `flood-relays` | | 462 / infinite | 326 / 1,154, which fails its limit of 1 s |

With the probe, `steady` gave 114 / 355, `mixed` 132 / 468 and `flood-relays` 283 / 1,756.
The third `steady` run failed its limit on backlog growth (19.5 against 15). An intermediate version gave 132 / 243 for `flood`, 114 / 215 for `large-bodies` and 206 / 1,879 for `flood-relays`.

## The figures of `fa6179e`

These were in the manual before the changes in [block-trace.md](block-trace.md) and [relay-change.md](relay-change.md).

### One machine

Commit `fa6179e`, 61 nodes and 3,000 bulletins/s. All nodes and the harness share a virtual machine that runs nothing else: 32 cores of an AMD EPYC, and one ext4 disk.
Its host has other tenants. *Wait* is the mean number of virtual processors that waited for the host. Figures are in ms.

```sh
go build -o bin/ ./cmd/quorate-harness
bin/quorate-harness run scenarios/steady.toml --duration 15s
```

### Reference load

Three runs of 15 s, alternating with the first release under its own harness. The wait was 1.6 to 2.4 in the first two runs, and under 0.05 in the third. All pass.

| Scenario | Release | p50 | p99 | Worst sender's p99 |
| --- | --- | --- | --- | --- |
| `steady` | This | 107, 130, 80 | 180, 239, 128 | 203, 270, 155 |
| | First | 84, 72, 59 | 230, 117, 95 | 271, 126, 100 |
| `byzantine-mixed` | This | 112, 114, 83 | 236, 202, 209 | 337, 230, 264 |
| | First | 99, 91, 73 | 345, 425, 353 | 658, 546, 638 |

The goal of 25 ms is **missed**. The processors are the bottleneck, and the [confirmation](../docs/architecture.md#from-publish-to-delivery) that totality needs is a third cycle.

### Faults and other loads

One run each, with the scenario's own duration.

| Scenario | p50 | p99 | Longest stall | Wait | Target |
| --- | --- | --- | --- | --- | --- |
| `relay-killed` | 76 | 116 | 67 | 0.03 | Stall 100: met |
| `relay-paused` | 76 | 125 | 74 | 0.03 | Stall 100: met. A run of `7ed4d0f` on a shared machine had 106. |
| `relay-slowed` | 91 | 156 | 117 | 0.03 | Stall 100: **missed** |
| `throttled-host` | 303 | 478 | 179 | 9 | No refusal and no storm: met, with no change of relay |

With a wait of 7 to 9, the three `relay-` scenarios and `byzantine-flood-relays` **fail**, three of them with refusals.

`low-bandwidth.toml` **fails**. While every link carries 1 MB/s, delivery continues and the excess gets 429. But in the last three runs 28 to 197 publishes got 503 `time_unavailable`,
and 252 to 339 got 504, of 89,554. A block with a body of 60 kB takes nearly its whole lifetime, and time messages wait behind it.

### Byzantine members

The same machine and commit, with [the behavior](../docs/faults.md#byzantine-members) in 20 members, the first relay among them. One run each, with the scenario's own duration.
The target is 1.3 times the p99 without faults, which is 166 on a quiet host. Behaviors that are not listed have not been timed at this size.

| Scenario | p50 | p99 | Worst sender's p99 | Changes of relay | Wait |
| --- | --- | --- | --- | --- | --- |
| `hide-confirmation` | 96 | 1,134 | 1,451 | 12 | 0.1 |
| `hide-by-opening` | 92 | 554 | 661 | 14 | 0.1 |
| `drop-forwards` | 269 | 444 | 474 | 0 | 7 |
| `twins`, through proxies | 183 | 412 | 472 | 11 | 0.1 |
| `hide-by-stamps` | 95 | 302 | 331 | 11 | 0.1 |
| `censor` | 93 | 206 | 383 | 13 | 0.05 |
| `frame-relays` | 131 | 198 | 213 | 1 | 0.02 |
| `marginal-relay` | 130 | 190 | 194 | 0 | 0.02 |
| `withhold-certificates` | 92 | 158 | 293 | 3 | 2.5 |
| `flood-relays` | 81 | 158 | 177 | 0 | 0.01 |
| `mixed-relays` | 85 | 149 | 163 | 14 | 0.1 |
| `silent-relay` | 61 | 83 | 86 | 1 | 0.05 |

All of these pass their scenario's limits, and most **miss** the target. The backoff that liars can cause has since been bounded. On a shared 32-core machine,
`hide-confirmation` then had 58 and 227, and `late-stall`, which had failed with refusals, passed with a p99 of 414 and 223.

### Separate machines

61 virtual machines with two processors each (AMD EPYC, family 26), which also run their part of the harness and a tunnel for all traffic. Each cell lists runs of 9 s
at 3,000 bulletins/s, started from idle, in ms. The last run of each row is nearest to this release, and [the journal](#on-61-machines-of-2-cores) has the commits.
[harness.md](../docs/harness.md#separate-machines) has the commands.

| Scenario | p50 | p99 | First release, p50 and p99 |
| --- | --- | --- | --- |
| `steady` | 113, 123, 119, 114 | 169, 288, 182, 355 | 165, 328 |
| `byzantine-mixed` | 129, 162, 160, 151, 132 | 540, 379, 744, 302, 468 | 147, 912 |
| `byzantine-flood-relays` | 326, 283 | 1,154, 1,756 | |

The goal of 25 ms is **missed**, and `byzantine-flood-relays` **fails** its limit of 1 s.

