# F423, F424, K305: retired keys forged what a report, a follower and a subscription accept

**Found by** a model-run check. K305 was a recorded limit of the fix for K32.

**How it showed.** With a quorum of a closed epoch's retired keys, a forged batch passed both verifiers as `Pinned` (F423). One faulty upstream made a follower
and `subscribe --roster` deliver forged bulletins, although they had the current roster (F424).

**Cause.** One rule was broken in both: a link of such an epoch counts only if its digests lead to the closing. `Pinned` checked the end's epoch alone, and only members traced links.

**Fix.** `Pinned` requires that each chain of every other part ends at the head of a trusted closing. `upstream.Connection.FetchLinks` passes each reply to
`chainproof.Tracer`, which follows predecessor digests down from the closing, a declared loss or a stored link. A follower serves no read until its chains of such an
epoch reach the closing. That also covers links that it stored under an earlier release, or before it knew of the retirement (K305, for followers; [members](bug-K305-stored-links-of-members.md) prove theirs).

| Option | Why not |
| --- | --- |
| Export the opening entries up to each closing | Released verifiers refuse them as outside the range. |
| Trace upward with `/v1/evidence/links` | Nothing is proven until the end, so a faulty upstream's turn would spoil the work of an honest one. It also transfers each payload again. |
| Thin the trace around a reply's last link | The upstream chooses that height, and could make the reader drop its digests. The requested height is used. |

**Cost.** The new endpoint `/v1/evidence/entries`. A follower or subscription that needs more than one reply of such an epoch needs an upstream that has it.
The upstream reads a chain of 140,000 links fewer than four more times. No time was measured. An export of several epochs is not pinned if a sender restarted after
its last bulletin of an epoch that has neither checkpoint, or if it has bulletins of an open epoch after its end.

**Fixed later:** [the release time](bug-K305-release-time.md) and [a discarded branch](bug-F3-discarded-branch-at-followers.md).

**Tests.** The vector `periods/forged-earlier-epoch.export`, `TestBulletinsOfAnEpochAfterTheEndAreNotPinned`, `chainproof/tracer_test.go` and `acceptance/retired_keys_test.go`.
