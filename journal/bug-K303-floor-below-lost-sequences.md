# K303: a floor below the lost sequences

**Found by** reading, after [K71](bug-K71-recovery-below-a-future-floor.md), and shown by a model-run check with two valid proofs for one sequence.

**Cause.** Above a floor in the future, voters accepted any sequence. The next recovery waited only until the time had passed that floor.

**Fix.** Voters accept at most 600 million sequences above such a floor, until the time has passed them. The next recovery waits for as many microseconds, if a voter has seen the floor in the future,
has a last link whose sequence exceeds its stamp, or has `ignore_archived_time`, which the group needs below such a floor.

| Option | Why not |
| --- | --- |
| Wait after every recovery | A restart of the group just after a restore, or a second attempt, would take 10 minutes. |
| A margin from the sender's rate limit | It needs the true start of the epoch, which no backup may show. |
| Add the margin to the floor | A recovery that is rolled back gets the same floor again, and the new floor is in the future too. |

**What remains.** No voter knows that the floor was in the future if no backup has a link from between the repair of the sources and the floor, and all start after the floor without that setting.
A recovery within the next microsecond for each lost bulletin, so within a second for a million, can then still reuse sequences.

**Cost.** 10 minutes more for such a recovery. A sender stops at that bound, after 55 hours at 3,000 bulletins a second.

**Tests.** `TestFloorExceedsTheSequencesAboveAPostdatedFloor`, `TestSequencesAboveAPostdatedFloorAreBounded` and `TestLinkBelowItsSequenceFloorIsPostdated`.
