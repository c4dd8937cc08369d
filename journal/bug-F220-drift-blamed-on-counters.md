# F220: a common drift is blamed on one counter after another

**Found by** a model-run random test for F213. The code before that fix has it too. **Open.**

**How it shows.** Four sources with bounds of 5 ms drift by 500 ppm for 90 s. Four processes with `max_drift_ppm` of 200, 230, 260 and 290, in place of counters with different rates,
then served time 34 to 38 ms ahead, in both runs. With equal settings they refused, in both runs.

**Cause.** The node with the tightest reference is contradicted first, while the others still hold rounds. Its source sides with the round, so it blames its counter and drops its reference.
Its reading counts again, and the next node does the same. A node that is checking its counter also detects no jump.

**Options,** by reasoning only. If a node blamed no counter while `f` others report a bad one, a liar could keep a frozen node out for good. If a node's reading did not count during its check,
one more absent member would stop the rounds that end the check. Neither stops a sequence that is slower than the check.

**Test.** `TestCommonDriftAboveBoundIsRefused` is expected to fail.
