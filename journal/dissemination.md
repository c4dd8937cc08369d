# One tree, and one rule for peers

## The problem

There were two trees. That of blocks (`fanout`, with its policy in `node`) learned over hundreds of messages, had a second mode above 100 members, and
timed its repairs by votes. That of time rounds drew forwarders for each round and learned nothing. The simulator ran neither the first nor the rules
that defer and pause peers. With a drawn relay, changes of relay are routine, so a tree must be good from its first block.

Unless stated, figures are from the simulation in `internal/dissemination`: a copy takes its sender 50 µs, a hop 0.1 ms and a jitter, a vote 5 to 10 ms. The last `f` members are
faulty and never vote, so a quorum needs every honest member. A quorum takes 9.6 ms at 61 members without faults, and 11.5 ms if the `f` are merely silent.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| How does the root learn of a loss? | A receipt that leaves with the vote and states its hold time (`5515b51`) | No extra write, but the timeout is twice the time to a vote. The first block of a new tree took 30 ms with 20 members that drop. |
| | A receipt on arrival (`6f4f399`) | 14 to 20 ms. It costs each member one short message for each envelope: 25.7 messages a bulletin against the old tree's 23.1, in one harness run each at 1,000 a second on a busy machine. On 61 separate machines of 2 cores at 3,000 a second, packets bound the relay: p50 / p99 were 145 / 227 and 130 / 205 ms, against 106 / 174 and 107 / 162 with receipts and repairs off. |
| | **With the vote, and on arrival only after a member has got a new parent** | One packet for each voter and cycle. A new tree's first block stays as quick, and a later loss takes 30 to 36 ms once for each pair. Liars that drop one copy in 50 slowed 4, 13 and 43 of 1,000 blocks in three seeds. |
| How does a new relay start? | Direct copies until a forwarder has proved itself | Not built. A liar can behave until it is trusted. On a slow uplink 52 more copies would outlast the block, and the root does not know its uplink yet. |
| | Probes that warm the successor's tree | Not built. A liar can tell a probe from a block, and the draw has no successor in advance. |
| | **A random tree, and quick repairs** | Above. In ten seeds, at most 7 of the first 60 blocks took over 1.5 times the healthy time. |
| Who is blamed? | The forwarder, by a majority of its leaves | Rejected in `scale-tree.md`: faulty leaves frame it. |
| | **The pair of member and parent** | It also groups by site. At three sites 15 ms apart, a random tree is expected to give 12 members a forwarder at the third site, and 1 or 2 had one after 400 blocks. |
| How do votes return? | Through the forwarders above 100 members | Removed, with its HMACs, timers and refunds, and three ways to attack it. The relay now reads `n` votes and `n` receipts a block. **Not measured on separate machines at 301 or 1,000.** |
| | **Directly** | |
| What authenticates a copy? | The relay's signature and trusted time | A signature check at each leaf, and time rounds have no trusted time. |
| | **An HMAC for each member, keyed at connection** | No private key and no clock. |

## Mechanisms that were removed again

Each mechanism was disabled in turn. These changed no test and little in the figures, and were deleted:

- Repairing first the members that had needed it least.
- Preferring proven forwarders for a repair. At 1,000 members, 10 of 60 blocks were slow without it and 11 with it.
- Removing a forwarder from the root when it loses its last child, with two flags that kept it and silent members from returning.
- Exceeding the repair budget while a quorum of receipts is missing.
- Sending the largest branch first.

The pacer for slow uplinks was not carried over, since it needed the engine's bandwidth probes.

## Slow links

`low-bandwidth.toml` passes on the first release, and failed with this tree and the first version of the drawn relay (`4f69207`). A shortened run at 1,000 bulletins a second, on an overloaded machine,
had 18 to 20 changes of relay and 78 to 1,374 refusals for lack of time, and the first nodes to refuse had been relays. Without repairs it had 19 and 143. Copies paced at a fixed 0.9 MB/s made it worse.

## Members that missed blocks

With 20 forwarders that drop but vote, the p99 of each second grew from 260 to 4,400 ms. The tree's own simulation did not show it, because its jitter was below the slack.
`go test ./internal/sim -run PastFaultyForwarders -v -first-seed 1` (and 2) does: 61 engines under load, hops of 0 to 8 ms, and a forced change of relay each second.
A loss counted as a delay of a few tolerances, as jitter does. So members stayed below a dropping forwarder or returned to it, until their repair budget was spent.

| With 20 that drop, two seeds | Missed copies | Fetches | Copies from the root | Median time to the last honest arrival |
| --- | --- | --- | --- | --- |
| Before | 18, 7 | 48, 16 | 15.8, 13.8 | 52, 47 ms (19 without faults) |
| Receipts name their source, one loss moves, references, and no trial of a forwarder that loses | 0, 0 | 18, 2 | 8.6, 8.4 | 20, 20 ms |
| Also later messages repaired at the first loss | 0, 7 | 0, 1 | 8.3, 8.7 | 19, 20 ms |
| Also no copies of obsolete blocks (below) | 0, 0 | 43, 3 | 8.0, 8.0 | 19, 19 ms |

The first three changes alone left the median at 48 ms: each member still tried each dropping forwarder once, for three blocks. Repairing later messages early cut the fetches of six runs
(dropping and starving) from 83 to 11. The 7 missed copies were not traced. The final code missed none in 25 runs, and its fetches vary from 0 to 43.

Most remaining copies came from replaced relays, for which forwarders refuse to work: up to 66 copies of a block, and 48 of one of 84 kB. With none of these the root's mean was 8.0,
but a trace of the harness showed blocks that 48 to 59 members had, and the others never got. So copies now stop only for a block that no quorum has. Applying that rule to every root but the current relay was rejected, since it could starve a member that relays for itself.

Alternating runs of the harness on an overloaded machine (load average 50 to 90) showed no gain: at 1,500 a second for 4 s, the p99 was 1,284 ms, infinite and 594 ms, against 1,279, 910 and 745 ms before.
They had 9 to 24 changes of relay, and fault-free runs had as many. That was before the quorum rule above. In a quieter run, the blocks of the last 1.9 s all reached all 60 members, with 8 copies from the root.

A new root with cold connections and blocks of 150 kB (`TestRepairsSpareASlowRoot`) sent 9.3 copies without faults and 14.9 with 20 that drop. It now sends 8.1 and 8.3,
and the quorum with faults takes 63 ms instead of 90. Without faults it still takes 34 ms, so repairs do not explain a slow start there.

No socket option keeps a connection warm. tcp(7) has only the system-wide `tcp_slow_start_after_idle`, and the kernel's `tcp_slow_start_after_idle_check` skips BBR, the test machine's default, anyway.
`SO_RCVBUF` might open the first receive window, but ends its autotuning. It was not measured, since that machine's kernel has no `netem`, and is not set.

## Wrong guesses

- **That a receipt on arrival is off the critical path,** since the relay waits for votes meanwhile. See above.
- **That the (f+1)-th receipt is a safe reference for delays.** Liars that delay a third of the honest members and confirm late themselves are a majority. In 2 of 10 seeds all 500
  blocks stayed slow. The reference is now the (f/2+1)-th. One seed of ten at 25 members then still stayed slow, probably because nearly all five forwarders were faulty. That limit remains.
- **That a quorum of receipts means that nobody waits.** Liars confirm and do not vote. An honest member whose repair budget was spent then blocked the relay for good.
- **That a slack proportional to `n` fits.** At 1,000 members it was 32 ms, a loss counted as a small delay, and all 60 blocks stayed slow. It now follows the copies on a path.
- **That the recent time to f+1 receipts can bound the timeout from below.** It includes the timeout when forwarders fail, and the two raised each other to 600 ms. The root's children give a time without that loop.
- **That a forwarder must never pay for a useless envelope.** Then any member can send them at any rate. It pays now, and what it forwards for roots other than the relay is too little to have it paused.
  A faulty current relay can still have honest forwarders paused while it floods through them. It could saturate their uplinks anyway.

## Budgets

Five budgets for bulk messages (own share, dilution by the waiting peers, side relays, the standby, large messages) became three max-min fair shares by class of peer, and one common burst.
A peer over its backlog is paused by the transport instead of holding its connection's goroutine and buffer. The budget for invalid envelopes and the refunds for replies are gone.

`x/time/rate` was dropped and not built upon: its limiter takes a `time.Time`, holds a mutex and floats, cannot go into debt beyond its burst, and has no usable zero value.

## Rules and limits in detail

As built at `5fcdb7032`.

### The tree

Each member is the *root* of its own tree, and keeps it for as long as its process runs, across terms and for blocks and time rounds alike.
The tree has the least depth at which no member needs more than 22 children. A member can get twice that *fanout*.

| Members | Depth | Fanout |
| --- | --- | --- |
| Up to 23 | 1: direct sends, without envelopes or receipts | `n-1` |
| 24 to 485 | 2 | `√n`: 8 of 61, 18 of 301 |
| From 486 | 3 | `∛n`: 10 of 1,000 |

1. The root sends each of its children an *envelope*: the message, a sequence number, and the parent of each member below that child.
2. A *forwarder* passes the envelope on unchanged, before it verifies the message.
3. Each member handles the message as if the root had sent it, and returns a *receipt*, which names the member that its first copy came from.

The receipt of a block leaves in one packet with the vote, and states how long it has waited, so the root still learns the time of arrival. A loss then shows only when the vote is overdue. So up to
100 members the root asks for receipts on arrival after a member has got a new parent, as all have in a new tree: for at most two blocks a second, after a burst of eight. Other messages are always confirmed on arrival.
On fast links, each member also gets the first block of a new tree from two other children of the root, by [reference](../docs/dissemination.md#repairs).

An envelope holds a 16-byte HMAC-SHA-256 for each member below the root's child, which covers the routes and the message. Its key joins two random shares that the root and that
member exchange when they connect, so a restart of either invalidates all recorded envelopes. A member accepts a sequence once, and only from the root or its named parent.
A forwarder therefore cannot forge, alter or replay a message, or have the root blamed for one. It can only drop or delay.

#### Votes

Above 100 members, a member sends each receipt, with its vote if there is one, to its *collector*: the root's child above it. Each such reply has an HMAC for the root, which takes it once. The collector
passes on a *bundle* once it has all replies, or once the oldest has waited for half the [slack](../docs/dissemination.md#repairs) and for a sixteenth of the time since the message arrived.

A collector can therefore only drop or delay replies, and to the root that is a lost or late message. The member gets a repair, repeats its reply directly, and moves to another parent.
Each loss can double a cycle, so a collector that drops one reply at a time can slow about as many blocks as it has members.

#### Repairs

The root takes its timeout from the receipts of the same message, so it fits any bandwidth, distance and load. The *slack* is 125 µs × depth × fanout, or 2 ms at 61 members.

| Receipts so far | The first repair is due after |
| --- | --- |
| None | Half of `block_lifetime` |
| 1 to `f` | The time to the first, with its transit time for each further copy of the fanout. At least twice that time, four times the recent time of the root's children, and the slack |
| From `f+1` | Twice the time to the (`f+1`)-th, and the slack |
| From `q-1` | Also at least twice the time to the (`q-1`)-th, and the slack |

The first `f` receipts may be forged, so it is at least the lesser time to a quorum of the last two such messages, without their repairs, and the slack. On [slow links](../docs/overload.md#slow-links) it is at least twice the time that the copies need.
Up to eight repairs follow at that interval, which doubles while at most `f` members have confirmed. A member that gets no copy [catches up](../docs/architecture.md#totality).

- **The first repair adds no load to the root's uplink.** It is a *reference*: an envelope without the message, for a forwarder that has served this message to
  over half as many members as the best one. Each member keeps the last 2 MiB, or three messages, of the relay and of those that it forwards, and resolves references to one message for at most four times the fanout of members.
- When a receipt names such a forwarder, that one also sends the member the later messages that took the failed route, so they arrive in order.
- Later repairs, and a first one for which no forwarder qualifies, are direct copies: at most twice the fanout, and fewer while the root's own children have
  not confirmed. The rest are references, spread over all members that have. No repair adds over 256 KiB to an uplink, or one copy if that is more (half the fanout for a first reference), and the root counts its unconfirmed ones. A replaced relay sends no more copies of a block, unless a quorum has it.

A faulty member can always seem to need a repair. So only a member that has confirmed one of the last 32 messages gets references without limit. Of other repairs each
gets one for every `n`/fanout messages, after a burst of eight. Beyond that the root repairs only its newest message, from the fifth repair on, and only for those members.

#### Choosing parents

A late receipt is the fault of the member or of one above it, and the root cannot tell which. So it counts only against that pair of member and parent. A
faulty member can move only itself and those below it, and an honest one stays once all above it are honest.

- A message's *delay* is its excess over the (`f/2+1`)-th earliest arrival and over a tolerance: the slack and a quarter of that arrival's time. It counts up to 16 tolerances.
  Faulty members can claim to be early, so that arrival counts as at least a quarter of the time to a quorum of receipts.
- A message is *lost* if its first copy came from another member than the parent. That adds 16 to the pair's mean at once, so one loss outweighs any jitter.
- The root keeps each pair's mean delay over about 64 messages. A member moves when another parent's is clearly less. An untried parent counts as having none, and
  those with timely children are preferred. One that has lost a message and serves fewer than half the fanout counts as having 8.
- A member with a mean of 8 or more through every forwarder becomes a child of the root. Any faulty member can feign that, so it counts as a parent with 6 until it has served another.

The same rule groups members by site: a forwarder at a third site adds a delay, so its children leave it.

| Time to a quorum in ms, simulated, 61 members with a new tree | Median | Longest of 60 blocks, ten seeds |
| --- | --- | --- |
| No faults | 9.6 | |
| 20 members withhold votes and receipts | 11.5 | 12 to 13 |
| They withhold votes, and drop every copy | 11.5 | 13 to 19 |
| They withhold votes, and drop only the copies whose receipts wait for the vote | 11.6 | 32 to 35 |
| They withhold votes, and delay copies by up to 20 ms | 11.6 | 15 to 24 |

A copy takes its sender 50 µs there, and a vote 5 to 10 ms (`go test ./internal/dissemination -run FaultyThird -v`).

**Limits.** Faulty forwarders can add about the tolerance, or a third of a cycle, to every message, and a repair's time to some. If nearly all children of the root are faulty and delay
everything equally, the root has no faster receipts to compare, and is [replaced](../docs/architecture.md#relays) as a slow relay.

### Shards

The tree passes a block through two uplinks eight times each, at 61 members. While a relay's [links are slow](../docs/overload.md#slow-links), it spreads that load over all members.

1. The relay splits the block into one Reed-Solomon *shard* for each member, and sends each its own with a Merkle path.
2. Each member sends its shard to all others.
3. Any `q-1` shards with one Merkle root give the block. The honest members have that many, so there are no receipts or repairs.

More than `f` members have then sent that root, and an honest one has it from the relay. So shards need no signature, and an altered one is merely missing.

A member sends shards at the measured rate of its links, and holds none back for more than a quarter of `block_lifetime`. Time messages and votes thus pass them.

| At 61 members and 1 MB/s | Tree | Shards |
| --- | --- | --- |
| Bytes that the busiest member sends | 8 times the block | 1.5 times the block, and 19 kB |
| Time for 64 KiB, and for 256 KiB, by calculation | 1.0 s, 4.2 s | 0.24 s, 0.82 s |
| Messages | 60 | 3,600 |

The messages cost processor time, so fast links keep the tree. So do blocks for which it is faster (below 3 kB at 61 members), blocks above 1 MiB, and groups below 7 or above 256 members.
A node keeps each member's last 64 shards, of blocks of 4 MiB in total.

**When the links become slow,** a block may be in the tree. A forwarder omits its copies if they would take it over an eighth of `block_lifetime`,
already once its probe has taken as long as on slow links. The relay sends the block again, in shards. If its own measurement takes over three eighths, its uplink has a backlog, and the block expires instead.

### Budgets for peers

The current relay has a budget only for what others forward. Every other peer is charged the estimated processor time of its messages. Where peers share a budget, the division is max-min fair: one that
takes less than an equal share is never held back.

| Messages | Budget | Beyond it |
| --- | --- | --- |
| Blocks, certificates, catch-up and rejoin replies of the successor and the previous relay | A third of a core for both | Deferred, so that the peer's votes pass them |
| The same of other peers | A fifth of a core for all, after a burst of 50 ms each. Members that relay for themselves share one such burst. | Deferred |
| The same of exposed members | A hundredth of a core for all | Deferred |
| Deferred messages | 256 KiB for each peer | Blocks, pushes and messages above the connection's [allowance](../docs/network.md#limits) are dropped. One other is kept, and those behind it are dropped. The peer is paused only if certificates and rejoin replies alone exceed the limit. |
| Short messages, time messages, shards, the replies to them, and envelopes that are forged or repeated | Half a core for all. From 44 members on, a twelfth of a core for one, after a burst of 83 ms. The bursts of all peers share one core. | The peer is paused, so TCP slows it down |
| Heartbeats | 32 a second for each peer, after a burst of 64. Fewer above 100 members. | The connection is read more slowly |
| Bytes of TLS beyond what full records need: short records, padding, key updates | 16 KiB a second for each peer, after a burst of 256 KiB. Fewer above 100 members. | The connection is read more slowly |
| Invalid messages, submissions to a member that is no relay, and exposed members' blocks | 2 MB/s for all, after two windows each | The peer is paused |
| Envelopes and shards that a member forwards for the successor, the previous relay or an opener | 1 MB/s for all and half of that for one, after a burst of 256 KiB + `n` kB. A message counts as at least 40`n` bytes. | Not forwarded, so the root repairs |
| The same for the current relay | One message in 20`n` µs, after a burst of 2 s. A shard counts as one more for each 2,500 bytes. | Not forwarded |
| Forged or repeated envelopes from one forwarder | 125/`n` MB/s, after a burst of 16 MiB. An envelope counts 2,500 bytes more than its size. | The member sends a *refusal*, and the forwarder omits it from that root's envelopes for 10 s |

- A forwarder cannot check the tags of others. The last three budgets keep a faulty root from getting an honest forwarder paused.
- A member forwards no block or certificate of any other member. Such a member relays only for itself, by direct sends.
- A block, a certificate or a catch-up reply costs at least its measured time in the state machine. A block or push above 256 KiB from a member that is no relay costs 50 ns a byte, which is 4 MB/s for all.
- At a relay, each submitted ready or opening entry costs 50 µs for the check against its chain, even if its signature is cached.
- Of the messages of a closing that carry the same successor, only the first pays for its verification.
- Links that deliver a batch, and entries that a relay puts in a block, are free.
- After an invalid message, a peer's submissions are verified alone for ten minutes, and not in a batch with those of others.
