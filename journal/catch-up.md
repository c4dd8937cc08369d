# Catch-up

## Problem

Twenty of 61 nodes were killed for 30 s at 3,000 bulletins/s on one machine. After their restart they took 26 to 29 s to catch
up, against a target of 10 s, and the p99 of the other nodes rose to 622 ms. Each verified every certificate of the gap: the
same work as the live nodes had done, on a machine with no processor to spare.

## Choice

A ready certificate has an honest voter, who held the whole chain with valid echo certificates, and the chain names them by
digest. Blocks mix both phases, so the echo certificate of one link is the ready certificate of earlier ones. Walking a reply from its
newest link, one verified certificate vouches for the rest. Payloads are still hashed. An uncertified link vouches for nothing.

Replies grew from 512 KiB to 1 MiB in the same change, so the two gains are not separated.

Skipping checks by sampling was rejected: a liar would get an invalid proof into an archive with some probability.

## Announcements

Heads first went to a random peer. A simulator scenario then left a starved node without a lone bulletin for over a second.
They now follow a rotation, eight at 20 ms after each delivery.

## Result

The same scenario took 9.4 to 9.6 s for all 20 nodes, on a newer processor of the same size (one run). The others' p99 stayed at 605 ms: the
restart of 20 processes on their machine costs them more than the failure did.

## The pool

That still failed on an older processor, with 11.4 s. The suspects were the serial fetches and the supplier, which encoded a long reply
twice. A profile of the whole machine during the catch-up showed otherwise: the supplier took 4.7% of it, and `absorbLinks` 15%.
A node that is behind also receives the current blocks, so each sender's pool is full of certified entries above a gap. Every supplied link
searched that pool, and walked from each of those entries down to the gap.

A certified link that extends the head is now delivered without entering the pool, and each pool is searched once for a reply
(`d3c1d34`). The same commit encodes a reply once, which was under 1% of the machine.

| `kill-minority.toml`, the last of 20 nodes | Before | After |
| --- | --- | --- |
| That commit alone, one run each | 9.6 s | 6.6 s |
| All steps of the state machine, as a share of the machine | 19% | 3% |
| With [the read-ahead and the faster encoding](bulk.md) too, alternating, on a host with busy neighbors | 12.3, 10.4, 9.4 s | 7.4, 7.4, 5.4 s |
| The others' p99 in those runs | infinite, 609, 415 ms | 577, 382, 230 ms |

The others still wait 250 ms at p50 for about four seconds, while the machine is saturated. A limit on the rate of fetches would trade that for a
longer catch-up. Reading links from the archive is now the largest part, since it derives each digest again from the payload.

Fetches stay serial. Behind a round trip of 80 ms, a node that was down for 60 s at 61 nodes and 3,000 bulletins/s caught up in 27 s, with a peak RSS of
165 MiB (one run). The full three minutes of `long-absence.toml` need about 57 GB of disk at that size and were not run. They would take about 80 s, against a limit of 100.

`long-absence.toml` then ran in full at 61 nodes, once: the node was caught up after 81 s, against a limit of 100, with an RSS of at most 164 MiB.

## Slow downlinks

The independent check saw a node without trusted time for most of its catch-up over a slow downlink. The guess was that one
reply after another left no room. The cause was duplicates. A node asks another peer when a reply is 30 ms late, so every
peer sent the same 1 MiB at once, ahead of its time messages. The copies then took over the 5 s of the fetch timeout, so the
node never learned their duration, and asked again.

A `Fetch` now names its size, from 32 KiB to 1 MiB. The size halves from the third unanswered fetch in a row, and after a
reply whose transfer took over 1 s. It doubles after one that took under 0.3 s. A healthy node stays at 1 MiB.

The simulator's node had missed 13 MB, and its connections shared the downlink equally. One run each:

| Members | Downlink, MB/s | Limit of the link | Fixed size: time, copies of each link | Adaptive size |
| --- | --- | --- | --- | --- |
| 7 | 0.5 | 26 s | 164 s, 6.3 | 53 s, 2.0 |
| 25 | 2 | 6.6 s | 163 s, 24.9 | 11 s, 1.7 |
| 25 | 10 | 1.3 s | 3.1 s, 2.3 | 1.8 s, 1.3 |
| 61 | 0.5 | 26 s | 8% done after 300 s | 64 s, 2.4 |
| 61 | 2 | 6.6 s | 56% done after 300 s | 11 s, 1.6 |

With 7 real processes, a proxy limited one downlink to 0.5 MB/s, and 6 to 9 MB were published in 10 s. In the 70 s from the
start of that load the node refused time for 62 and 65 s, and did not catch up. With the change it refused for 8 s, half of
that during the load, and had caught up after 51 s (one run).

| Option | Result |
| --- | --- |
| At most `f+1` fetches in flight | Not built: that is still 21 copies at 61 members. |
| A longer wait before the next peer is asked | Not built: each silent member would cost an omitted node that wait. |
| Judge a reply by its whole duration | Fewer copies at 0.5 MB/s (1.3 at 7 members, 1.7 at 61). But where every reply is 0.7 s late on a fast link, as with slow disks at the peers, the size stayed at 64 KiB, and 9 s became 130 s. |
| Subtract the shortest recent duration | Chosen. That case takes 11 s. |

Still wasted: while the relay's queued blocks arrive over the same downlink, they deliver each link before the fetches for it do.
In the real run such replies took most of the link for over 20 s. They do not lengthen the wait, because a faulty peer can send them too.

The change does not help while the load exceeds the link. With 4 processes, a downlink of 2 MB/s and twice that load for 12 s, the node refused time for
10 to 26 s of 35 before it, and for 13 to 30 s at `7a4f988` (four runs each, side by side). At 0.5 MB/s that was 33 s, and 28 to 33 s. At 8 MB/s neither refused.
The probable cause is the blocks that the relay has queued for the node.

## Rules and limits in detail

As built at `5fcdb7032`.

### Totality

Certificates are transferable, and forwarding them does the work of Bracha's ready amplification.

- A node announces its delivered heights to the peers of a rotation: to four promptly after a delivery, and to about four a second at least.
  Up to 100 members, it tells every peer once in 0.67 s.
- A node that stays behind a claim fetches from a claimant, which reads from its disk. Only certificates move a head. While replies arrive before the blocks with their links, it fetches each new claim at once.
  If it gets no blocks, it also keeps a fetch waiting for the next delivery of a peer, which it draws among those that have answered such a fetch in time. A peer that follows others declines.
- It asks the claimant whose last reply had the highest rate, within that peer's [share](../docs/architecture.md#bounded-state), or the one that it asked least recently if that rate is below a quarter of the best. Every 16th fetch goes to the one that has waited longest.
  A rate counts only links that the node lacked when it asked, and that more than `f` peers, and most claimants, have claimed. A peer whose last fetch brought nothing is asked last, and delays no other.
- In a reply, each sender's links form one chain that ends with a certificate. The repair of a damaged
  link relies on this. Any length is accepted, and [omitted confirmations](release-time.md) come from other peers.
- A fetch is repeated at a random claimant after twice the time that a reply takes at the best rate. Faulty peers cannot lower that rate, and each late fetch halves it until the next reply.
  If more than `2f` peers claim the links, the wait also doubles with each repetition, up to 5 s. A reply has 32 KiB to 1 MiB: the size halves
  while replies are missing or slow, and doubles after a prompt one. Fetches thus leave part of a slow downlink to time rounds. Those for older or damaged links start at 32 KiB.
- A node whose lock stays undelivered relays its confirmation itself, or another echo if the round has expired, after a random wait and with backoff. Deliveries of older links do not restart that wait.
  On slow links the wait is short only if the relay is idle or has served a later link. From its second attempt on, it first sends the links to all peers.
  Busy hosts, and all members of a large group, together make about one attempt in each relay timeout, and it confirms every overdue link that the node holds.
- A proof of equivocation spreads by gossip, and each node repeats its proofs to a random peer twice a second.

A node that is not live, and until one poll or survey after it has become so, holds confirmed links back to keep [their order](../docs/guarantees.md#order-across-senders).
A survey asks all peers for their confirmed heights, and takes each sender's `q`-th smallest. A voter of a large group first takes the heights of its [poll](../docs/architecture.md#the-lag-poll)'s certificates instead.
The node delivers the link with the earliest stamp while it has the next link of every sender
below that height. It holds at most 12 MiB (above 128 members, 96 KiB for each), and one run of each sender beyond that. Closed epochs and skipped history are merged in the same way.

### The lag poll

A node is live only while it has recent evidence, which gives [the bound on its lag](../docs/guarantees.md#the-lag-of-a-live-node).

- It asks each peer for its locked heights, with a nonce, at intervals of 40% of the maximal lag. A reported lock may be outranked and never delivered.
  So the node repeats the request, for the links that the peer has held since the first one.
- Up to 100 members, an announcement also has the locked heights and its sender's trusted time. It counts as the reply to a request of that time,
  aged against the node's own latest bound. So requests are needed only while announcements are missing or over 0.33 s old on arrival.
- A peer confirms the node once the node's disk has delivered every link of the reply. The confirmation expires one maximal
  lag after the request left. Losing the quorum or trusted time discards all confirmations.
- The node is live while `q-1` peers confirm it. Any `n-q+1` honest peers include one of those.

Above 100 members, one *collector* polls for all. A function of trusted time names it for each slot of `n` × 0.625 ms.

1. A node sends it a nonce every 30% of the maximal lag, and for a [complete answer](../docs/api.md#complete-answers).
2. After its slot, the collector proposes its delivered heights for all nonces, again with backoff. A member signs a proposal that covers the links
   that it had locked when it first saw those nonces, and still holds.
3. `q` signatures go to all through the tree. Once the node's disk has the heights, it verifies them, and counts them as every peer's reply.
4. Without a certificate, the node asks a later collector each sixteenth of the maximal lag, and after 40% (twice the lag on a busy host) also every peer.
   That time restarts while it has an overdue lock or fetches in bulk, since no poll can confirm it then. In bulk it asks four peers in each tick, to find suppliers.

A member whose lock stays undelivered claims it to `n/16` peers, so that enough hold it to [finish it](../docs/architecture.md#totality).
