# F206: entries above a long chain cost the relay cubic time, which nobody paid

**Found by** a model-run tester, on unchanged honest processes.

**How it showed.** 4 faulty members of 13 each had 63 opening links locked, and submitted the same 128 rejected opening entries above them 50 times a second.
In the tester's run 11,590 of 12,368 honest publishes got 429. A second run of that script had no refusal, but 14 relays in 25 s and a p99 of 390 ms, against 12 ms before the flood.

**Cause.** `applyOpenings` ran the quadratic `releaseLinks` for each opening link of an entry's chain. The relay checks entries when it fills a block, during any peer's input,
and a submission with cached signatures was charged only for its bytes.

**Siblings.**

- `FindChain`, `areAllOn`, `lockChain` and `findConflictingLinks` were quadratic on one chain.
- `findCertifiedChain` walked from each certified entry down to the same gap, once for each ready entry of a certificate.
- Each write measured all locks of all senders.
- The relay sent a `LinkRequest` for each rejected entry without a held chain.

**Options.** Rejecting before `applyOpenings` would change which promises rise and which locks end, and a sender can choose entries that pass the cheap checks.
Charging measured engine time would charge the peer whose input starts the block. Dropping a sender's entries after many rejections would hit honest senders at a relay that lags.

**Fix.** The voting rules are unchanged.

- Only the last opening link is applied. It has the highest incarnation, so its promise and its release include those of the others.
- Locks have an index by digest and a running total of their memory. A lock's height gives its index in a chain.
- `findCertifiedChain` tries the entries from the lowest, and stops each walk at the last one that failed.
- A draft causes one `LinkRequest` for each sender at most.
- A relay charges 50 µs for each submitted ready or opening entry, and refunds that when the entry enters a block.

| One rejected entry, on a shared host with 32 cores | Before | After |
| --- | --- | --- |
| Above 63 locks | 584 µs | 4.5 µs |
| Above 62 pooled links, beside 63 locks | 593 µs | 16 µs |
| The relay's second search of that pooled chain | 34 µs | 10 µs |

The script then had no refusal, 4 relays and a p99 of 44 ms. With a submission every millisecond, p99 was 797 ms before and 41 ms after, with 14 relays and 1. Each figure is from one run.

**Tests.** `long_chains_test.go` in `internal/broadcast/voter` bounds the passes by allocation counts, and compares locks, promises and lock bytes with brute force on random trees.
`TestSubmissionWithoutHeldChainCausesOneLinkRequest` is in `internal/broadcast/relay`, and `TestRelayChargesChainChecksUnlessEntriesEnterBlock` in `internal/admission`.

**Cost.** Up to two map entries for each lock. An honest sender pays 50 µs of its budget for a ready or opening entry that enters no block. The effect on throughput was not measured.

**Checked again** with a new script, one run each. Before the fix 73 of 340 publishes failed, with a p99 of 3 s. After it none of 7,487 did, with a p99 of 166 ms and 6 relays in 25 s, on a busy host.
