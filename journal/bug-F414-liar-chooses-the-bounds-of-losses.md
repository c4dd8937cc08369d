# F414: one faulty member chose the bounds of the declared losses

**Found by** a model-run check. With another digest in its list of missing links, every honest node reported `history_conflict`. With another sequence, lost bulletins got a complete 404.

**Cause.** The intersection of the lists took digests and sequences from whichever list had the narrowest range, so all honest members signed the same false loss.

**Fix.** A peer's list supplies only heights, and must be in ascending order. A voter takes each bound from the rosters, from its own list, or from the adjacent link, which it fetches with its certificate from the members that claim it.
If nobody supplies that link, the recovery waits, and the log names those members for `restore_without`.

| Option | Why not |
| --- | --- |
| Wait until each voter's own list equals the intersection | A member with `fetch_history = false` never stores the links that it has skipped. |
| Accept a bound that `f+1` members state | One backup may be the only one with that link. |

**What remains.** A liar that claims links and later withholds them leaves them undeclared, until a second recovery without it (K250).

**Cost.** Up to two fetches for each loss whose bounds a voter lacks, and a ballot or two for them. No message has changed.

**Tests.** `TestLossesTakeOnlyHeightsFromPeers`, which replaces the test of `IntersectLosses`, `TestDecoderRequiresAscendingRangesOfMissingLinks` and `TestRecoveryFetchesTheBoundsOfLossesThatOnlyOneMemberHas`.
