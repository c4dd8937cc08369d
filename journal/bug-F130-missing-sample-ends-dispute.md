# F130: a missing or wide sample makes a node accept a lie that it had disputed

**Found by** a model-run tester of the fix of F24, from the code. Reproduced in the simulator only: three of four members restarted 5 ms ahead, and the fourth refused. It served that time once its own correct source fell silent or widened its bound.

**Cause.** Once the drift allowance covered the lie, only the newest sample opposed it. A sample that overlapped both times even blamed the counter.

**Fix.** During a dispute, a round must overlap the intersection of all samples since the source last stepped, carried forward.

**Test.** `TestDisputeOutlastsMissingAndWideSamples`.

**Cost and limit.** None. A source that stays silent stops opposing the lie once its own drift allowance covers it.

**Another lead, not changed.** A node without a round refuses while its reference overlaps the month's end, which after a long outage or with a large `max_drift_ppm` exceeds 2.5 s. That ends by itself, and the docs now say so.

**Restored tests.** Commit a3eb6e2 deleted `TestNewEpochKeepsAnnouncedLeapSecond` and `TestSourcesThatNarrowToLieStaySuspect` without a reason. Both are back unchanged, and pass.
