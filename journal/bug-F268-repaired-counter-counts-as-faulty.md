# F268: a repaired counter and one stopped peer stop the group's time

**Found by** a model-run tester, as a regression of F220's fix. **Fixed,** except after faults of `n-f` counters in turn.

**How it showed.** One counter of four was outside its bound for 60 s, and was repaired. 15 s later another node was killed. The other three refused time and publishes for 318 s,
although at most one member was faulty at any instant. With the fix, time was served and a publish succeeded at the first check, 5 s after the kill.

**Cause.** The node kept its reference, so its correct source stayed suspect. Only a new round could show that the drift had ended, and no round had `n-f` readings without that source.

**Fix.** In a failed round, the node blames its counter if `f+1` other counted readings agree with its source. It skips the counter check if the refused rounds have already followed the counter
for as long as that requires, so the group has its vote too. Its readings report a bad counter for twice as long as the contradiction took, by when a lasting drift has made its source suspect again.
No node blames its counter in this way while `n-f` members report one, or are suspect with the same time. That keeps F220's drifts refused, and `f` liars cannot reach that count with one repaired node.

**Attempts.** Ignoring the readings that report a bad counter also refused F220's drifts, but two repaired counters and a stopped node still stopped the group.
Always starting the counter check left a node with `bad_counter` for as long as a common drift was refused.

**Tests.** `TestGroupToleratesAnotherFaultAfterCounterRepair` and `TestGroupToleratesAStopAfterTwoCounterRepairs` failed before.

**Cost.** A part of F220 is open again. The verdict `bad_counter` can outlast the node's refusal by up to 64 × `max_round_age`, and that member's anchor narrows no time meanwhile.

| Runs with wrong time, of 120 simulated common drifts of 350 to 3,000 ppm, with 4 or 7 members | Before | After |
| --- | --- | --- |
| The drift lasts long enough to contradict every member | 0 | 0 |
| It lasts 30% to 100% of that (mostly K2) | 42 | 46 |

**Open.** Counters of `n-f` members that fail in turn, each before the first report has ended, give the same readings as a common drift. So do fewer of them together with liars.
The group refuses until a report ends: for 40 s in `TestGroupToleratesThreeSuccessiveCounterFaults`, which is marked as expected to fail. Serving there would undo all of F220's fix.

**Since [holdover](holdover.md).** Closed while there are rounds, and open during an outage.

**The remainder is not all beyond an algorithm.** Its second run, of sources that jump in turn, exists only for freezes of equal length. After freezes of 1, 2, 3 and 4 s the sources agree, and no two holdover times do.
No jump of sources alone explains that, but a suspect reading does not carry its holdover time, so nobody can compare them. The group also stops after one source was 1 h ahead, if all
machines then reboot, that source is repaired meanwhile, and `f` members stay down: members without an envelope cannot vouch for it.

## The cases that a node can know

**Unequal freezes: built in 36956fa1, and removed.** After a single step, a suspect reading stated its envelope, and `f+1` envelopes that missed a node's own confirmed its source. Groups then resumed after freezes of unequal length.
But the nodes see the same if all sources jump and `f+1` counters or members fail. In that run a node with a correct counter served a time that was 1 s off, where it had refused before
(`TestCounterFaultsDoNotLegitimizeCommonJump`). A refusal until a reset is the lesser harm.

**A source that was ahead by more than the outage.** After the reboot, the source minus its stored offset is before the stored time. So the offset is gone, and the holdover ends (`TestSourceThatWasAheadCountsAfterRepairDuringShortOutage`).

## The cases that it cannot

| Run that should resume | Run with the same inputs at every node, which must be refused | Test of the second |
| --- | --- | --- |
| In an outage, each machine in turn freezes for 1 s. | Each source in turn jumps by 1 s, and the outage is 1 s shorter. | `TestSourcesThatJumpInTurnDuringPartitionAreRefused` |
| One source is 1 h ahead. All machines are off for 70 minutes, and it is repaired. `f` stay down. | They are off for 10 minutes, and the other sources jump to the same hour. | `TestSourcesThatJoinAWrongOneDuringARebootAreRefused` |

A source that was behind has the mirror image of the second row for every outage. The two times of each row are further apart than `max_reading_width`, so no reading can cover both. A reset ends the refusal within 2 s.

**Unequal freezes and rate errors have such a pair too.** In an outage, let the counter of member `i` gain the error `e(i)`, by a freeze or a rate. In the other run, the counter of member 0 is right,
each source in turn moves by `-e(0)` in the same way, and each other counter gains only `e(i) - e(0)`. Every node sees the same difference between its source and its counter, and afterwards the same between any two counters.
To serve the first run is to let member 0 serve a wrong time in the second, against its own correct counter. `TestCounterFaultsDoNotLegitimizeCommonJump` forbids that.
The [comparison of the counters](bug-F695-freezes-in-turn-under-wide-sources.md) separates the runs only while the members reach each other, since it then sees who moved when.

**Found on the way.** After a common slew of 50 s, a step to 10 ms beside the true time counted as a repair in 10 of 24 seeds, since the slew's drift allowance covered it. The intervals were wide and correct, but a refusal is promised.
The test's one seed had passed. Such a step must now also fit the counter's earlier rate.
