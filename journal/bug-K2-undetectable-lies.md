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
the repair delays of all members could be told from that run. They are not, since that would only lower the rate of the error.

**Tests.** `TestUndetectedLiesAreBounded`, `TestRepeatedLiesWithinTheUncertaintyAddOneWidthEach` and `TestLargeLieOfAnyNumberOfSourcesIsNeverServed`.
