# F502: replaced locks prevent every attestation

**Found by** a model-run check on real processes, with 4, 7 and 61 members. One faulty sender collected hidden certificates for one batch, and revealed one every 12 ms,
as in [replaced-locks.md](replaced-locks.md). No follower was live, and `subscribe --roster` printed nothing, while all members were ready.

**Cause.** For a nonce, `witnessSlot.coversLocks` counts all current locks at every reading, and not only at the first. A lock that has replaced the first one has the same height.
So `minHeights` never falls, the collector cannot deliver that height, and nobody signs.

**Open.** No fix was tried in the product. The direction is to store `view.Time.Latest` at the first reading of a nonce, and to use it as `lockedBy` afterwards, as the collected poll does.

**Test.** `TestReplacedLocksPreventNoAttestation` is expected to fail.
