# K2: more than f sources can lie without causing a refusal

**Found by** the project's own analysis. Narrowed, and now an assumption.

**Why no fix is complete.** In each case a node gets exactly the inputs of a run in which it must serve time.

| The lie | The run that looks the same |
| --- | --- |
| `f+1` precise lies within the others' error bounds | They are right, and the others are wide |
| A common drift below `max_drift_ppm` | The sources are right, and the counters drift within their bound. A node whose own source differs has one faulty source. |
| A common lie from a cold start, not before the archive's last stamp | The group was down for that long |

**Closed.** A node that has evidence now keeps it: across a roster change (F21), while the wrong time passes the archive (F22), against a restarted majority (F24),
through a second step in the same direction (F49), and across a leap second, which used to end the latch.

**An attempt to refute this.** The three pairs of runs hold: all messages and counter values are equal. Four claims around them did not.

| Claim | Counterexample | Result |
| --- | --- | --- |
| After a reboot only the archive knows an earlier time | All machines reboot with sources 1 h behind, and no recent bulletin. `time-state` had a later time. | Closed: that time is a floor. |
| A step of 1 s after a month's end without a round is a leap second | During a partition, every source steps 30 s after midnight. With a real leap second, all of them would have been faulty too. | Closed: only a step between the polls around midnight counts. |
| The error is at most one sample's width plus 2ρ times the duration | Wide sources cover the next lie, and two members claim it precisely. Eight repetitions gave 3.2 s in 104 s, with samples of 0.4 s. | The bound is one width for each step. |
| That width is a sample's | One slow round, after a reconnection, overlapped five sources of 13 that were 0.4 s off. They then confirmed each other. | `f+1` readings that miss a source now withdraw its support. While all rounds are slow, the width is a reading's. |

Slow repetitions have a run within the fault bound, in which the machines freeze in turn under wide sources, so no bound on the sum exists. Repetitions faster than
the repair delays of all members could be told from that run. [Those within one repair delay now are](#fast-repetitions).

**Tests.** `TestUndetectedLiesAreBounded`, `TestRepeatedLiesWithinTheUncertaintyAddOneWidthEach` and `TestLargeLieOfAnyNumberOfSourcesIsNeverServed`.

## Fast repetitions

Each step moves the group's time out of every node's envelope, while the node's own wide source agrees with both. A node takes that for a fault of its counter. If the violated time is recent, so is that fault,
and more than `f` at once prove a common fault. The node now flags such a fault in its readings, and opens a round. After a common fault that has moved the group's time, and while its source stays wide,
it counts no confirmation of a member in holdover, and no round ends that state. Its readings thus keep the earlier time, and a further step is refused.

The greatest simulated error after eight steps of 0.4 s at four members, with the precise lie held for 1, 3, 6 and 10 s:

| Sources wide before each step for | 0.3 s | 0.6 s | 1 s | 2 s | 3 to 10 s |
| --- | --- | --- | --- | --- | --- |
| Before | 1.6 to 3.2 s | 2.8 to 3.2 s | 2.8 to 3.2 s | 3.2 s | 3.2 s |
| The flag alone | 0.4 to 3.2 s | 0.4 to 3.2 s | 2.8 to 3.2 s | 3.2 s | 2.8 to 3.2 s |
| **All of the above** | 0 to 0.4 s | 0.4 s | 0.8 s | 0.8 to 1.6 s | 2.8 to 3.2 s |

The flag alone failed, since the liar and the lying source confirmed the step in the next round. Restoring the earlier envelope in addition gained nothing.

**Cost.** A round for each fault of a counter. After such a common fault, time can need a reset where it used to continue with the lie.

**Still open.** With sources that are wide for 2.5 to 5 s, three of four counters cannot have failed in turn either. To tell that, readings would need the age of each fault, and nodes would have to count faults over several
repair delays. It was not built: it would only lower the rate of the error again. `TestLiesRepeatedWithinTwoRepairDelaysDoNotAddUp` is expected to fail.

Beyond `n/f` repair delays, these two runs are equal at every node:

- **Run A.** While the sources are wide, the machines freeze in turn for 0.4 s, each a repair delay after the last. The precise claims are then true. At most one member is faulty at a time, so time must be served.
- **Run B.** No machine freezes, messages are slower by those pauses, and the precise claims lie by 0.4 s.

**Test.** `TestFastRepeatedLiesDoNotAddUp`.

**Review of this pair,** by a separate model-run check. **It holds only with slow links.** Between two freezes of run A, the counters of the machines that have frozen are 0.4 s behind the others.
A message from one of the others would then arrive in run B before it was sent, unless it takes 0.4 s in run A. So in both runs the round trips between the two sets exceed 0.4 s throughout.
With the usual round trips, pings and anchors show that no counter has moved against another. That excludes freezes in turn, and leaves a common freeze or a common lie, where a refusal is allowed.
Slow repetitions are thus not shown to be undetectable on a healthy network. Comparing the peers' counters is a fix left to try. The three pairs of the first table hold.

[The comparison](bug-K2-peer-counters.md) has since been built, and replaces the test that was expected to fail.
