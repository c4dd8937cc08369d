# F30: the log calls a correct source too wide

**Found by** an independent model-run check, with an opener that asked one member 520 ms before the others.

**Cause.** The verifier judged the width of the reading, which includes the opener's delay. The status already judged the anchor, which does not.

**Fix.** The verifier judges the anchor too. A delayed reading that overlaps the round agrees. Its row still has `counted=false`.

**Test.** `TestSyncLogJudgesTheWidthOfASourceByItsAnchor` in `evidence`.

**Cost.** None. Old logs have anchors.
