# F152: a group refuses publishes for 6 s after its bandwidth has returned

**Found by** a model-run tester of [F75's fix](bug-F75-drop-in-bandwidth.md), which caused it. 13 nodes at 1,500 bulletins a second, with links of 300 kB/s for 8 s. The second release recovered within a second.

**Cause.** Shards now leave at the estimated rate, so the cycles stay long on fast links. While cycles are long, a member probes only once in up to two block lifetimes, and each result only halves its estimate.

**Fix.** A result below half of the estimate is followed by another probe after one minimal timeout, whatever the cycles.

| Variant | Seconds with refusals after the repair |
| --- | --- |
| Before (the tester's two runs) | 6, 6 |
| **With the fix** | 2, 2, 2 |
| Also probing after a quarter of the lifetime | 3, 2, 2, and more probes on links that are really slow |

By calculation the first fast result can still take 4 s. The test of a drop in bandwidth passes with the seeds 0 to 3.

**Test.** `TestFirstFastResultEndsSlowLinksDespiteLongCycles` in `election`.

**Cost.** A false low result causes one more probe of 48 KiB.
