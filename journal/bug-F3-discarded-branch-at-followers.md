# F3 at followers: a faulty upstream supplied a discarded branch

**Found by** reading, and confirmed on real processes by a model-run check.

**How it showed.** A quorum was rolled back without a mark, and continued. A new follower or verified subscription then took the discarded bulletins from a faulty upstream,
if that branch ended below the attested head. The attempt found a second way: a *stream* of the discarded links of a sender that had stayed down, which extend its attested head.

**Cause.** Outside epochs with retired keys, a certificate counted as proof. The discarded branch keeps its certificates.

**Fix.** One rule in `upstream.Connection`, for every epoch. A link counts if its digests lead to the closing, a stored link or the last attested head, or if it was confirmed after an attestation
that does not cover it. The follower's own comparison with the attested head is deleted. A rollback can also happen during a catch-up, so each new head is first traced to the previous one.
If they differ, the trace starts again. Otherwise a faulty upstream's turn loses no work.

| Option | Why not |
| --- | --- |
| Follow only each sender's opening entries | It costs a few requests. But a faulty sender, or one that was not rolled back, continues its incarnation on both branches. |
| Trace from stored checkpoints | The discarded branch has checkpoints too. |
| Have `f+1` members sign the digest at each fetched height | No trace, but a new peer message, and a round of the group for each frame of each reader. |
| Hold each streamed link until it is attested | Up to 500 ms more latency. |
| Keep the trace from the first head | After a rollback during the catch-up, it accepts the discarded branch and refuses every honest upstream. |

**Cost.** A catch-up that exceeds one frame uses `/v1/evidence/entries`, which the fourth release lacks ([F597](bug-F597-F601-costs-of-traces-and-retired-keys.md)). The upstream reads the ready entries of the remaining epoch before the first record,
and each link up to three more times in all. A reply now has up to 4,096 entries, and waits for live streams like other catch-ups. A damaged range delays the links below it too, unless another upstream has it.
A verified subscription read 13,866 bulletins of four senders, each published alone, in 0.45 to 0.49 s against 0.23 to 0.25 s before. Its first record came after 0.22 s against 0.05 s
(three alternating runs, on loopback, on a loaded 32-core host). A live stream only computes one release time for each sender of a frame.

**Limit.** A live reader takes what the group has confirmed within about two maximal lags, also if a rollback follows at once. It would have had those links from an honest upstream.

**Tests.** `TestVerifiedFeedRefusesAShortBranchOfAnUnmarkedRollback` and `TestStreamOfADiscardedBranchIsRefused` in `acceptance`, each for both readers.
`TestTracerRefusesADiscardedBranchInEachEpoch` and `TestTracerFollowsARollbackDuringTheCatchUp` in `chainproof`.
