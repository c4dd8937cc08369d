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
