# F323: faulty suppliers take every fetch of an honest member

**Found by** a model-run tester of [F294's fix](bug-F294-outdated-reply-time-delays-fetches.md). Among seven members, one honest reply to a fetch took 0.5 s.
Later, two faulty members claimed false heads, and answered each fetch after 560 ms with one new link of their own, of 262 kB. The victim then missed one block.
After 66 s it had 7 of an honest sender's 283 bulletins, and still answered 503 `catching_up`.

**Cause.** The fetcher always preferred a proven peer, and any full reply within a second that advanced any chain proved one. Two peers in turn were always eligible, so no honest claimant was asked.
Only the retry timeout could have ended that, and the one late honest reply held it at 0.83 s.

**Fix.**

- Only the links by which a chain has grown, and which more than `f` and more than half of the recorded claims include, count towards a full reply.
  A claim stays unchanged until it is reached, so a peer that omits what the honest ones claim runs out of such links.
- Every 16th fetch goes to the claimant that has waited longest. A claim that stays due is thus asked within 16 fetches for each member, even if no other honest peer shares it.

| The tester's script, 25 s of polls | Before | After |
| --- | --- | --- |
| Attempts in which most polls of the victim got 503 | 6 of 8 | 0 of 11, and no poll got 503 |

**Options not taken** (neither was built). Every second fetch to a random claimant: by calculation, `f` silent peers would then prolong a catch-up by up to a third.
The second rule alone: it bounds the delay, but at over 8 s in this attack, so the victim would not stay live.

**The same mistake elsewhere.** None, by reading. The backfiller, the repairer, the fetcher of the synchronization log and the release finder pick among all reachable peers at random.

**What remains.** [F294's remainder](bug-F294-outdated-reply-time-delays-fetches.md#several-faulty-peers-in-a-row) is unchanged.
By reading, each faulty peer that has earned the preference can also spend it on one further fetch, which costs one retry timeout.
[F345](bug-F345-pushed-links-keep-honest-suppliers-unproven.md) is a further remainder.

**Tests.** `proven_peers_test.go` in `catchup`. Without the fix, none of 5,000 fetches goes to the honest claimants.

**Cost.** In the model of `TestFaultySuppliersHardlySlowACatchUp`, a catch-up past 20 silent peers takes 8.3 s instead of 7.5 s with replies of 120 ms, and 25.9 s instead of 25.5 s with replies of 400 ms.
Its other cases are at most 1% slower, and unchanged without faults.

With 19 nodes at 1,000 bulletins a second, `byzantine-false-catch-up` and `wipe` passed one run each. `byzantine-restore` failed one run at a load average of about 100 on 32 cores,
with 429 `overloaded` from 16 s after its last fault. That was not diagnosed. At a load average of 25 it passed twice with the fix and twice without, with equal catch-up times.
