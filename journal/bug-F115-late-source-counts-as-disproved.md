# F115: a node whose source was never wrong refuses after the others are repaired

**Found by** a model-run tester of the fix of F24, which caused it. Three sources shared a lie from a cold start, and the fourth, correct one first answered after a round. After the three were repaired and restarted, its node refused until a restart.

**Cause.** The first sample contradicted the rounds, which latched it as a jump. The next round confirmed the latch, so the source could never blame the reference.

**Fix.** No round confirms a latch that the first sample set. The node now acts as it does if that sample precedes the first round. The error also names a confirmed jump as a possible reason.

**Option.** Setting no latch would let the drift allowance absorb a source that starts with a small offset.

**Test.** `TestSourceThatNeverJumpedEndsLieOfColdStart`.

**Cost.** A node cannot tell this from a source that was wrong from its start and a majority that restarts with the same lie (K2). It reports `bad_counter` until rounds have confirmed its rate.
