# F308: a refused common drift is believed again after a node stops or restarts

**Found by** a model-run tester, as a remainder of F285. **Fixed** for a stop and an unavailable source. **Open** for a restart and a step.

**How it showed.** Four sources with bounds of 6 ms drifted by 500 ppm, and the group refused from 64 s on. After one node was killed, the others served time 28 to 31 ms off for 9 s, and stamped with it.
A brief step back of one source had the same effect. After a restart, time was up to 45 ms off for 38 s.

**Cause.** A node counted the contradicted members anew in each failed round. An unreachable or restarted member was none, so fewer than `n-f` remained and the node dropped its reference.
A step back ends a member's report, because it looks like the end of the drift.

**Fix.** After a failed round with `n-f` such members, the next one also counts unreachable members and unavailable sources. That only adds refusals, and a faulty member could already claim a contradiction.

**Tests.** Both cases of `TestRefusedCommonDriftStaysRefusedWithoutContradictedMember` got wrong time before.

**Cost.** By reasoning, a member that stops or loses its source during F268's refusal can prolong it until its repair.

## Open: a source steps back

`d07cd95` was the following attempt. It was undone, because it caused [F332](bug-F332-wrong-source-prolongs-a-refusal.md).

**Attempt.** That count also includes a member whose reading misses the node's source. And until a node adopts a round, each step of its source repeats the decision that ended its report,
so the report resumes when the source returns to the drifted time. It ends by the same rule as without the steps. Both changes only keep a node from dropping its reference or its suspicion,
and a faulty member could already be counted by claiming an unavailable source.

**Tests.** Two cases of `TestRefusedCommonDriftStaysRefusedAfterStepBack` got wrong time before. `TestCounterReportEndsAfterTemporaryStep` and `TestJumpAfterEndedCounterReportIsBlamedOnTheSource` guard the report's end.
On four processes, the tester's script got wrong time in 2 of 2 runs before, and in 0 of 2 after.

In 600 random simulations of 4 or 7 members, up to `f` sources stepped by 40 ms to 1 s in either direction, for seconds or for good:

| | Before | After |
| --- | --- | --- |
| During a refused drift: wrong time, of 300 | 64 | 6, all among the 64 |
| The same runs: refusal 20 minutes after the drift's repair | 22 | 14, all among the 22 |
| After two or more counter faults in turn: refusal after 20 minutes, of 300 | 9 | The same 9 |

The causes of those long refusals were not traced. F213 and F268 describe such cases.

**Cost.** A step no longer ends a refusal early. Of the runs with counter faults, 38 resumed up to 55 s later. No run that resumed over 5 s later than before took over 10 s longer than without the step.
By reasoning, a leap second during the refusal is a step too, and can resume a report.

## Open: a restart, and a step ahead and back

A restarted member has lost its contradiction. A step in the drift's direction looks like more drift, and its reversal like the repair: that caused all 6 remaining runs.
`TestRefusedCommonDriftStaysRefusedAfterRestart` and `TestRefusedCommonDriftStaysRefusedAfterStepAheadAndBack` are expected to fail.

Three prototypes gave a node a memory. Each made the first test pass, and failed no regular test of `clock`. Each still served wrong time after a restart of either member that had kept its reference, for 31 s and 5 s.
The table has the wait for service after repaired counter faults, by the counters' remaining rate error. The bound is 200 ppm.

| A node remembers | Scenario | Without it | 0 ppm | 170 ppm | 200 ppm |
| --- | --- | --- | --- | --- | --- |
| That `n-f` may have been contradicted | Two counter faults. A liar claims a contradiction for 5 s, and stops. | 36 s | 36 s | 4 min | Over 1 h |
| That `n-f` signed a contradiction in one round | The same | 36 s | 36 s | 4 min | Over 1 h |
| Each of those that has restarted since | Three counter faults, and a restart of the first member | 1 s | 13 s | 4 min | Over 1 h |

So they fix one restart of three, and add a lasting refusal. None was kept.

**Since [holdover](holdover.md).** Closed.
