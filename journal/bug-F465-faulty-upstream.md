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

**Limit.** A follower that is more than 8 nodes from a member keeps trying an upstream that has never been live.

## The end of an outage was noticed up to 40 s late

While no upstream kept the reader live, a stalling one's turn doubled, and nothing ended it when an honest one returned.

**Fix.** `upstream.Timeouts` has the timeouts of followers and verified subscriptions. While one is doubled, the reader asks the upstreams that were down for an attestation after each maximal lag.
One that supplies it ends the turn and resets the others' timeouts, once until the reader is live.

| Option | Why not |
| --- | --- |
| Let each attestation end a long turn | A faulty upstream would keep a slow honest one from ever completing a fetch. |
| Protect the next turn of an interrupted upstream | Two faulty ones would protect each other. |
| Fetch from two upstreams at once | A follower has one writer. |

**Limit.** An upstream that returns twice before the reader is live ends a turn only the first time.

**Tests.** `TestReturnOfAnUpstreamEndsTheTurnOfAStallingOne` for both readers, and `TestUpstreamResetsTheTimeoutsOnceUntilTheReaderIsLive`.
