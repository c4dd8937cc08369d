# F502: replaced locks prevent every attestation

**Found by** a model-run check on real processes, with 4, 7 and 61 members. One faulty sender collected hidden certificates for one batch, and revealed one every 12 ms,
as in [replaced-locks.md](replaced-locks.md). No follower was live, and `subscribe --roster` printed nothing, while all members were ready.

**Cause.** For a nonce, `witnessSlot.coversLocks` counted all current locks at every reading, and not only at the first. A lock that has replaced the first one has the same height.
So `minHeights` never fell, the collector could not deliver that height, and nobody signed.

**Fix.** The later readings count only the links that the member has held since a time after the first, as the lag poll does. That time is taken at the second reading.
The first one's would be too early: a view is read before the requests that it decides, so the nonce can be younger. It costs one further tick, and only if a lock is replaced.

With 4 members and a follower, 137 of 137 requests for the follower's `/readyz` were refused during the attack before the fix, and 0 of 100 after it.

**Test.** `TestReplacedLocksPreventNoAttestation`.
