# F465: one faulty upstream stopped, backdated or delayed a follower

**Found by** a model-run check, on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The follower was live, and all its readers refused its attestations. | The upstream padded them to 32 batches, and the follower added one. | Above 8 batches, a follower leaves for an upstream that has had fewer, or that it has not tried. | `TestFollowerLeavesAnUpstreamWithManyBatchesForANearerOne` |
| `complete_through` was a day old, and retention stopped. | Witnesses signed any past `Earliest`. | They refuse one that is over a maximal lag old. An honest collector has given up by then. | `TestBackdatedAttestationGetsNoQuorum` |
| A damaged link was never repaired. | A reply with other links kept the session. | It ends the session. | `TestRepairEndsASessionThatSuppliesOnlyLaterLinks` |
| Each failover took 37 s. | Only a live upstream's own timeout was reset. | All are, also in a verified subscription. | `TestLiveSessionResetsTheTimeoutsOfAllUpstreams` |

| Option | Why not |
| --- | --- |
| Refuse an attestation that cannot be forwarded | The upstream pads to one less, and the next follower refuses. Any fixed limit has that boundary. The marked test asked only for this, and is replaced. |
| Bound the attestation's width at the reader | It would not need upgraded members. But an honest width includes two block lifetimes, which a faulty collector can move before `Earliest`. |
| Never double the timeout after a refused attestation | A slow upstream refuses them too, until the follower has fetched its later roster. |

**Cost.** No message changes. Backdating ends once more than `n-q` honest members run this release.

**Limits.** While no upstream keeps the follower live, a stalling one's turn still doubles. So the end of an outage of all honest upstreams is noticed late once, by about the length of
that outage and at most 16 maximal lags. A follower that is more than 8 nodes from a member keeps trying an upstream that has never been live.
