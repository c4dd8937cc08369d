# Followers: freshness without a key or a clock

## Problem

A second site had to run with the member's key, and a regulator had to trust a member's node. Certificates prove every link, so a copy
is easy to verify. What is hard is "none", "all" and "live", since an upstream can withhold links and replay old statements.

## Options for freshness

| Option | Verdict |
| --- | --- |
| A checkpoint for a time, from the follower's own time source | Needs no change at the members. But one source is then trusted, and a clock that is behind by d allows answers that are stale by d. |
| A nonce in the checkpoint, with the witness unchanged | Wrong. The collector chooses `Earliest`, and the witness covers only its locks by then, so a faulty collector gets old heads signed for a new nonce. `TestOldStatementGetsNoQuorumForANewNonce` has this case. |
| Each member signs its own heads after its own poll | f+1 statements would suffice, but each costs a poll: n² messages. |
| **A nonce, and the witness covers all its locks at the first sight of it** | Chosen. It is the checkpoint's collection and witness with one more field, in O(n) messages. |

Each node hashes the waiting nonces into one, so any tree of followers costs a member one collection at a time. A 404 two followers
away from an idle group of four took 9 ms.

## Order

If a follower stored whatever verifies, an upstream could withhold a halt and pass a later bulletin of another sender, however late.
So a link of the open epoch is stored only while an attestation is fresh: at once if one is covered, and otherwise through `linkorder`,
awaiting every sender that it names. That also keeps out the links of an open three-phase epoch, which has no attestations.
The price is that a follower fetches nothing of the open epoch while the group has no quorum.

## Changing the upstream

Progress cannot be the criterion, because a faulty upstream can send a little of everything. A session ends unless it yields a covered attestation
within the maximal lag. A long catch-up therefore rotates through the upstreams, which costs only connections. The timeout doubles for an upstream that was
within a fetch and has answered a request for an attestation, so that a slow one still advances. At first only a begun frame counted:
a follower then never caught up if the roster, or the start of a response, took 3 s.

## Epochs

A verified closing was first taken as enough to adopt an epoch. But a recovery that a later restore has rolled back still verifies. If the later
backups were the newer ones, an upstream that replayed it made the follower answer 410 for retained bulletins. So each adoption
waits for an attestation of the offered epoch, as the rollback of one already did.

## Exports

A follower cannot sign. Forwarding the export from a member would rest on that member again, and an archive file has no time range and one
epoch. So `exporter` has a value for nobody, without `complete_through`. The checkpoints prove completeness anyway.

## Measured

Four members, the followers and the clients on one shared host (32 cores of an AMD EPYC, load 15 to 80), with 200-byte bodies, open loop.
The lag is between two subscribers' receipts of one bulletin.

| Load | Lag behind the member, p50 | p99 |
| --- | --- | --- |
| 1,000 a second, on disk, three runs of 6 s | 0.6, 0.7, 0.8 ms | 2.0, 4.0, 2.7 ms |
| 2,000 a second, in memory | 0.4 ms | 3.2 ms |

10,000 subscribers on five followers of one follower, at 20 bulletins a second, in memory. All got every bulletin.

| Priority of those five and their clients | Member's p99 without subscribers | With them | Lag at such a subscriber, p50 and p99 |
| --- | --- | --- | --- |
| Equal | 9.9, 12.0, 12.5 ms | 31.8, 26.5, 20.6 ms | 65 to 82 ms, 328 to 413 ms |
| `nice 19`, on a less busy host | 11.2, 11.6, 10.1 ms | 9.2, 12.4, 9.6 ms | 54 to 60 ms, 219 to 227 ms |

The first row is probably competition for the host's cores, since the member serves one follower in both. Separate machines were not measured.
With 2,000 subscribers a follower used one core, which is what `timeslice` allows reads. A follower has no votes to protect, so that limit is the next one to lift.

A first run showed no effect at all, because it opened the streams one after another: each waits for an attestation, so most were not open yet.

A standby published 2.1 s after its start with the key, which is the wait of any starting node for one block lifetime.
