# F220: a common drift is blamed on one counter after another

**Found by** a model-run random test for F213. The code before that fix has it too. **Fixed,** except for a drift that ends early (see Limit).

**How it showed.** Four sources with bounds of 5 ms drift by 500 ppm for 90 s. Four processes with `max_drift_ppm` of 200, 230, 260 and 290, in place of counters with different rates,
then served time 34 to 39 ms ahead, in three runs. With the fix they refused, in both runs.

**Cause.** The node with the tightest reference is contradicted first, while the others still hold rounds. Its source sides with the round, so it blamed its counter and dropped its reference.
Its reading counted again, and the next node did the same.

**Fix.** At that moment a node cannot tell a bad counter from a common drift, so it refuses and keeps its reference. Its source stays suspect, and the rounds stop once `n-f` nodes are contradicted (`f+1` before F268).
While rounds continue, it blames the counter only once a round is nearer to the reference than an earlier one, by more than its width: the drift has ended, and `n-f` other members accepted all of it.
That needs no timer, so the sequence may be as slow as it likes. A contradiction that no other member's reference would allow, as after a freeze, still counts against the counter at once.

**A sibling.** A drifting source was latched only when a sample contradicted its predecessors a second time. If it stopped before that, the drift allowance absorbed it.
It is now latched 2 ms beyond the reference, and again after each further 2 ms. Without the second rule, the tolerance stayed that of the first 2 ms, and a repair was still refused after 30 minutes.

| 120 simulated drifts of 350 to 10,000 ppm, 4 or 7 members, bounds of 0.1 to 5 ms | Runs with wrong time |
| --- | --- |
| Before | 8 |
| Keeping the reference | 1 |
| With the sibling's fix | 0 |

**Rejected,** by reasoning. If a node blamed no counter while `f` others report a bad one, it would refuse on their claim. A check of fixed length misses a slower sequence.

**Tests.** `TestCommonDriftAboveBoundIsRefused`, `TestSourcesThatDriftAboveBoundAreRefusedUntilRepair` and `TestCounterSlightlyOutsideBoundIsNamedUntilRepair` failed before.

**Cost.** While a counter is slightly outside its bound, its member's source does not count until a round fails without it (F268). After the counter's repair, the node also waits for about 5 s for each millisecond of a round's width,
and longer the nearer the counter stays to its bound.

**Limit.** A drift that the references of `f+1` members allow is K2. Their readings end the others' latches once the drift allowance covers the offset, as they must after an invisible repair (F49).
So is a drift that stops less than 2 ms beyond the references, which looks like the repair of a small lie.
Since F268, the first members to be contradicted drop their references when a round fails, so a drift that ends before `n-f` are contradicted is believed more often.
`TestCommonDriftThatEndsBetweenContradictionsIsRefused` is marked as expected to fail. It was refused before F268's fix.

**Since [holdover](holdover.md).** Closed from `f+1` contradicted members on. Fewer are K2.
