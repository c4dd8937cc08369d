# Two phases in place of three

**Problem.** A bulletin took three voting phases, a return to its sender and four syncs. On 61 hosts of 4 cores the p99 was over 100 ms while the median node used 7% of its host.
A skeleton with two phases had a p50 of 22 ms where the product had 72, and 36 to 41 with three phases, so the phases were the largest single cause.

**Choice.** The relay stamps a batch before the echo, so that one certificate fixes both the content and the interval. [The architecture](../docs/architecture.md#voting-rules) has the rules,
[the model](two-phase-model.md) their check, and [the evidence](two-phase-evidence.md) the formats.

## Options

| Option | Verdict |
| --- | --- |
| Take the stamp from the echo certificate, as before, and let the relay pick the certificate | Rejected by reasoning. A relay can build several certificates of one block, with different stamps and one rank. Voters split between them, and only a third phase resolves that. |
| A round is the time and the block's digest | Unnecessary. With "no conflicting echo of this or a higher round", two blocks of one time cannot certify rivals. The block header and the certificate keep their layout. |
| Imply the round of a ready vote, from the voter's own lock | Unsafe. A voter with a lower round drops the link for a rival between the two rounds, and then echoes that rival. |
| Imply it from the block's time | Safe, but after each new stamp the rival's echo would block the confirmation for the length of the implied window. |
| Put each round in the certificate | It changes every reader of certificates. One further entry, the hash of the rounds, binds the voters equally, and no verifier needs the rounds. |
| Release time: the expiry of the confirmed round | A faulty relay could certify again, a little later, and turn every timely bulletin into `late_release`. The confirming block's expiry, or its `q`-th smallest `latest`, needs no round. |
| Report rounds in the lag poll, and fetch the certificates that outrank them | It needs digests and rounds in every announcement. Asking again for "locked by then, and still held" needs one time in the request. |
| An opening entry names only the last opening entry | It needs a new format. Naming the exact position costs one more opening entry if an old batch is linked first. |
| Keep the pool of single entries | Link headers have no signature, so anybody could evict an honest one. Whole blocks are kept by relay instead, which is less code. |
| Keep offloading locks to disk | A lock can now always be finished, so no sender can keep one for ever. |
| The relay fetches from voters that reject | With `f` liars that reject everything, it finds the one honest holder in one attempt of seven. The holder sends its lock instead. |

## Wrong guesses

- **A young lock should yield only to the relay's certificates,** so that a series of hidden certificates costs an honest relay one block. The model showed a stall without end: liars feed one voter the next hidden certificate
  each time its lock ages. A higher certificate now always replaces a lock, and a limit on new stamps bounds the series.
- **A fixed number of new stamps for each height and term.** An honest relay that misses its stamp that often would be locked out for its term, so the limit is a rate.
- **A ready vote need not wait for the end of the stamp.** A bulletin was then delivered before its own `latest`, and a faulty relay could give its correction an earlier one. Fetched history is ordered by `latest`.
- **Echoes at delivered heights can be forgotten.** One that conflicts with a delivered link also conflicts with its descendants, and a ready vote for an older round must still see it.
- **The predicted arrival can be the last of the first `q` votes.** Liars would raise it to the time of the quorum, which includes the wait for the round, so it would grow without bound between distant sites.

## Result

[Performance](../docs/performance.md#one-machine) has the figures. The protocol by itself, with the cheaper signature checks (`3b66b0a`, three runs of 10 s in turn with the third release), took `steady` from a p50 of 69 to 94 ms to 33 to 35,
and its p99 from 106 to 344 ms to 57 to 62. The later work on [the block's path](cheap-blocks.md) did not move that measurably. Bursts gained nothing, and their slowest bulletin was later in all three pairs.

The tables that those figures replace are in `docs/performance.md` at `f04fa9c`.

## Rules and limits in detail

As built at `5fcdb7032`.

### Rules for progress

Four more rules keep faulty members from outbidding an honest proposer for ever. Agreement needs none of them.

- Only the sender and the group's relay propose fresh links. A sender that proposes an undelivered height itself excludes the relay, until that block expires or the term ends.
- The relay may replace a sender's fresh link four times, and then once in each relay timeout.
- Other members may have a lock echoed again once the node has held it for two relay timeouts.
- After a certificate has replaced a lock, the node echoes only such older locks of that sender for one relay timeout.

A node that rejects an echo for a conflicting lock sends that lock to the sender or relay that asked, and after a conflict of certificates to any member that asked.

### Bounded state

| Resource | Bound |
| --- | --- |
| Undelivered batches of a sender | 32, and the roster's [`window_bytes`](../docs/setup.md#limits) |
| Locks of a sender | 64, of which the last 32 can only be opening entries, and `window_bytes`. Beyond 16 MiB for all senders they are [offloaded](bug-K25-common-budgets.md#locks-fixed). |
| Blocks that await a certificate or an ancestor | 256 and 16 MiB from the group's relays, and as much from all others, with 5 for each. The oldest are evicted. |
| Votes that wait for a sync or for their round | 5 for the group's relay, and 1 for each other member |
| Payload rate of a sender | The roster's `sender_bytes_per_second` |
| Opening entries of a sender | 4 a second, in bursts of 8 |
| Entries and links that a sender makes a relay send again | 33 entries, one set of links of at most 128 KiB, or 122 KiB a second, in bursts of 6 s. Once a fresh link has its certificate, the entries that were rejected before are free. |
| Submissions that all witnesses forward | 6,250 or 31 MB a second, in equal shares, after eight for each sender and witness |
| The work that a peer's messages cause | [Budgets for peers](../docs/dissemination.md#budgets-for-peers) |
| Locks, deliveries and votes that wait for a sync | 32 MiB with their certificates, then blocks, certificates and catch-up wait |
| Catch-up served from disk | 64 MiB/s, in equal shares, and one waiting fetch per peer. A share is at least 1 MiB/s while the peer's heights advance and the total stays within that rate, so the total can reach twice the rate. |
| Undelivered links served from memory | 32 MiB/s, in equal shares. A peer above its share gets no reply. |
| Accepted bulletins that wait for a batch | [The publish queue's](../docs/overload.md#where-load-is-limited) size and age, then 429 |

Nothing is queued for a slow peer beyond the transport's fixed queue. It catches up from disk.
