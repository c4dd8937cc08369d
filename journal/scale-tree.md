# The tree in large groups

The problem: only blocks went through the tree. At 1,000 nodes the relay would read 1,000 votes a block, send a 57 kB certificate to some
250 senders, and answer `f` late voters with `f` direct copies of a 700 kB block.

All runs are at 3,000 bulletins/s on virtual machines (AMD EPYC, family 26) whose traffic passes through a tunnel on their own cores. The *test
bed* is 301 members on 38 machines of 8 cores. Other tenants took up to half of a machine at times, and two allocations gave a p50 of 215 and 302 ms for
nearly the same code. Unless stated, a figure is one run of 10 to 30 s, so small differences mean nothing. No large group was measured with the old path,
so the gain of the whole change is unknown.

## Design

- **Certificates go to all at once, and still ride on the next block.** Without the second copy, a forwarder could withhold one certificate in
  six, stay below the strike limit, and make its leaves reject ready entries. Dropping it (about a tenth of the bytes) showed no gain in a noisy run.
- **A certificate gets a receipt.** Otherwise a withheld certificate that no block follows stalls its senders until a timeout.
- **Replies carry an HMAC.** A forwarder could otherwise forge a vote, spoil a certificate and have an honest voter ignored. Checking the signatures on
  arrival would put `n` checks before the certificate; the tag keeps them after it.
- **A late leaf moves, and only total failure replaces a forwarder.** The first rule replaced a forwarder when two thirds of its leaves were late. In
  the tree's test, faulty late voters then kept honest forwarders changing for 270 blocks and more.
- **A leaf is silent only after three direct repairs.** Counting missed blocks marked honest leaves as silent while their repairs were in flight.

## Alternatives

| Design | Setting | p50, p99 in ms | Messages, kB a bulletin | Relay's kB | Kept |
| --- | --- | --- | --- | --- | --- |
| Tree | 301 machines of 2 cores, three runs | 302-428, 685-815 | 6.9-8.2, 280-310 | 17-19 | yes |
| Shares, 9 of 18 holders | the same | 415, 783 | 29, 584 | | no |
| Shares, 200 of all 300 | the same, 8 s | 574, 1,172 | 220, 417 | 3 at most | no |
| Tree | test bed | 302, 480 | 9.2, 324 | 19 | yes |
| Shares, 9 of 18 holders | test bed, same allocation | 298, 532 | 32, 603 | | no |
| One block in flight | test bed | 215, 635 | 11.6, 353 | 21 | yes |
| A block every 3/4 of the time to a quorum | test bed, same allocation | 259, 535 | 17.4, 418 | 27 | no |
| Direct votes and certificates | 61 members on 16 machines of 8 cores | 70, 101 | 7.7, 63 | 10 | up to 100 members |
| Both through the tree | the same | 93, 150 | 9.0, 62 | 8 | above 100 |

The shares are `7c7db90`, "Prototype blocks as erasure-coded shares". The prototype neither authenticates nor repairs a share, which favors it. Shares
relieve the relay's uplink, but each holder then sends a message to everyone, and the coding adds 50 to 100% to what each node receives. With 18 holders a
holder sent 32 kB a bulletin, more than the tree's relay, and 18 random holders do not keep the exact fault bound. With all 300, the count breaks the limit
of 60 messages. Shares were not run at 1,000 nodes, where the relay's uplink is the limit and they might win on latency.

## A third faulty

`byzantine-mixed.toml` on the test bed, with the changes in order. Every row broke the scenario's limits on p99 and refusals.

| Change | Acknowledged | What limited it |
| --- | --- | --- |
| The tree alone | 1% | Hundreds of senders relayed for themselves. A node voted on 75 blocks a second. The run was cut off before it recovered. |
| Late self-relaying, a tree for the lowest rank, longer timeouts; faulty members on their own machines | 6% | Each node that used the lowest rank also relayed the flooders' 256 KiB batches. The fifth of a core for side relays did not hold: 100 modest peers never wait, so none dilutes another. |
| One budget for all side relays, and only self-relaying nodes serve others | 83% | Reaching a relay that stayed took 9 s, with little service. |
| The lowest rank after two timeouts | 97% | The first two honest relays were replaced while they worked off the backlog. |
| More tolerance for those relays | 88% | They stayed, but each faulty one lasted 3 s, and the lowest rank's 512 KiB a cycle was less than the load. |
| The lowest rank overlaps full blocks (`2ca2984`; 301 machines of 2 cores) | 90% | Refusals in seconds 2 to 6 and 22 to 26, probably at the two handovers. |

The last three rows are within the noise of each other. At 1,000 nodes the same commit acknowledged 11%: the relay changed 13 times from 4 to 50 s
after the load began. That run was not traced. The group recovered after the load, and no correctness rule failed.

Skipping `f+1` ranks at once would pass this scenario, since its faulty members hold the top ranks. It would only move the worst case to other ranks, so it was not done.

## Other findings

- Letting a sender's deliveries wait for the next block's sync suits 61 nodes, and costs a large group the 30 ms until that block. It is off there.
- In a tenth of the cycles the block left just before the ready entries arrived, since their certificate now takes two hops. The least wait is doubled.
- At 1,000 nodes a third of the senders turned to the lowest rank during the cold start and stayed until their next bulletin. That doubled the blocks.
- An equal share of the catch-up rate was 64 KiB/s at 1,000 nodes, one reply in 16 s from each peer.
- The first run at 1,000 nodes failed `totality`. Two machines had lost half their time to other tenants and were 13 s behind. Their fetches stopped
  bringing progress when the harness ended the other nodes, 5 s after those had finished. It now waits 15 s at this size, and no later run failed that rule.
- Three runs at 61 nodes on 2 cores, beside each other on one allocation, had a p99 of 277, 448 and 850 ms, and the last broke the limit on backlog growth.
  That looked like a regression. Alternating runs on another allocation gave a p99 of 232-491 ms now, 616-1,382 just before this work and 649-723 for `61bd146`.

## Wrong guesses

- **That the relay's processor is the limit at 1,000 nodes.** The node used 0.8 cores of 8. The median forwarder got a block after 83 ms, and the leaf 33 ms later.
- **That one in flight wastes the network.** Overlap added a third to every node's processor time, and the p50 got worse.

## Not tried at first

- **A third level.** The relay would send about 6 copies instead of 32. From the hop times above, that should remove some 60 ms of a 240 ms cycle, and more as
  blocks shrink. The routes would need a signature, and a failure would have two suspects.
- **Submissions through the forwarders.** They are a quarter of the relay's own processor time, and many packets. A forwarder could then censor senders.
- **A larger `window_bytes` at 1,000 nodes.** It should end the busiest sender's refusals, and multiplies what `f` flooders can make a node hold.

## Promoting the standby, and a third level

The runs of this section use `mixed` at 3,000 bulletins/s for 20 s, with eight members on each machine of 8 cores and with tracing, unless stated. Each row is one
run, most on their own allocation. Runs of 151 nodes were on one busy machine at 1,000 bulletins/s, with each node's uplink limited to 45 MB/s.

A trace at 151 nodes showed the lowest rank serving all senders after one second, while the terms passed six faulty relays. The first honest relay then
competed with it, and 20 s later both still sent blocks. The second handover was the cost, and nothing needed it.

| Option | Verdict |
| --- | --- |
| A lottery with verifiable random tickets for each term | Not built. It alone helps against every placement of the faulty members. It needs another primitive, and each try is still faulty one time in three. |
| Trying the ranks in another fixed order | Not built, for the reason above. |
| **Senders that see the standby work request its term** | Chosen. If the standby is faulty too, the old search follows, two timeouts later. Only the simulator has tested that case. |

| Nodes | Change | Result | What limited it |
| --- | --- | --- | --- |
| 151 | None | p50 877, p99 1,851 ms | Two relays at once |
| 151 | Promotion | 1,688, 4,041 | Four honest relays in a row were replaced as late or slow, each with a new tree. |
| 301 | Longer timeouts after a promotion, a window of 864 KiB, limits on unsolicited bytes, time rounds through forwarders | All acknowledged; 240, 2,302 | The 2 s until the faulty relay is replaced |
| 1,000 | The same (`7230fb3`) | 15% acknowledged | The relay's machine sent about 90 MB/s, and its 32 copies and the repairs needed more. After each change of relay, attached links were half of every block, and up to 30 MB/s of the relay's input. |
| 151 | A third level, and links on request | 380, 663 | |
| 301 | The same (`045478f`) | All acknowledged; 392, 3,498 | |
| 1,000 | The same, and a higher memory limit (`febce5c`) | 52% acknowledged, with one relay throughout | Processors: the machines were 60 to 85% busy. A node spent 37% of its time on signatures, 18% on replayed fetches and 10% on collection. The standby certified as many blocks as the relay, for a few entries. The relay took its normal time to a quorum for congestion, and stopped overlapping blocks. |
| 301 | Repeated fetches, direct repairs and the standby get less; three full blocks may overlap | All acknowledged; 267, 2,097 | |

The third level does not pay on these machines at 301 nodes without faults. In two runs on one allocation, the time to a quorum was 37 to 43 ms with it and 30 to 38 ms
without, in four sampled seconds of each. It is used from 101 members on all the same, because it cuts the relay's copies from 18 to 7 there, which matters on a slower link.

Cutting the relay's credit for direct copies from `√n` to `∛n` left honest members without a block in the tree's test, so the credit follows the size instead. With groups of
seven, an honest forwarder with only faulty leaves was replaced forever, so a replaced forwarder now leaves its group.

Wrong guess: that promotion alone would do. Without longer timeouts it made things worse, since it turned every overload into a change of relay.

### Before these changes

Commit `899ec44` at 3,000 bulletins/s: 301 members on machines of 2 cores, and 1,000 on 125 machines of 8. The current figures come from other machines, so only the verdicts compare.

| Nodes | Case | p50 | p99 | Not acknowledged | Messages, kB a bulletin | Median, highest RSS, MiB | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 301 | No fault, seed 1 | 302 | 685 | none | 8.2, 310 | 96, 155 | passes |
| 301 | Seed 2 | 405 | 753 | none | 7.3, 295 | 101, 137 | passes |
| 301 | Seed 3 | 428 | 815 | none | 6.9, 280 | 101, 137 | passes |
| 301 | Even senders | 531 | 1,055 | none | 6.8, 326 | 109, 149 | passes |
| 301 | `lying-sources.toml`, 60 s | 404 | 733 | none | 7.2, 300 | 118, 156 | passes |
| 301 | `byzantine-mixed.toml`, 30 s | 925 | infinite | 10% | 14, 468 | 164, 174 | **fails** |
| 1,000 | No fault, seed 1 | 1,691 | infinite | 13% | 13, 1,064 | 112, 159 | **fails** |
| 1,000 | Seed 2 | 1,237 | infinite | 1.8% | 11, 1,018 | 104, 149 | **fails** |
| 1,000 | Seed 3 | 744 | 1,209 | none | 11, 1,038 | 101, 124 | passes |
| 1,000 | Even senders | 1,173 | 1,878 | none | 15, 1,311 | 110, 158 | passes |
| 1,000 | `lying-sources.toml`, 60 s | 714 | 1,525 | none | 12, 1,113 | 123, 162 | passes |
| 1,000 | `byzantine-mixed.toml`, 30 s | infinite | infinite | 89% | 465, 9,379 | 169, 229 | **fails** |

### What remains

- At 1,000 nodes and 3,000 bulletins/s, `mixed` still fails. In that trace the senders' timeout was 2.9 s when the load began, against 1.2 s later, probably because their only samples were the slow
  opening entries. The first senders reached the standby after 2 s, and `f+1` of them after 6 s. Discarding those samples is the obvious next step, and is untried.
- A timeout follows the observed latency up to eight times the expected one, so a slow faulty relay can hold a large group at the edge of refusals. With 301 nodes on one saturated machine at
  600 bulletins/s, the faulty relay stayed for 9.5 s, and 23% of the bulletins got 429.

### The cost at 61 nodes

On one allocation of 2-core machines, `25b9450` had a p99 of 350 to 1,184 ms without faults and 1,265 to 2,099 ms under `mixed`. On another, `09df0cb` had had 245 to 276 and 765 to 829. The suspect was the
measurement of the uplink, so a third allocation ran these in turn, for 10 s each and with the new code traced. It shows no regression, and almost no link was judged slow.

| p99 in ms | `1002d6a` | `25b9450` | The same without the measurement |
| --- | --- | --- | --- |
| No fault | 234, 204 | 185, 319 | |
| `mixed` | infinite twice: 12% and 8% got 429 | 1,303, 1,309 | 2,259, 2,475: under 1% got 429 |
