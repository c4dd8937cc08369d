# F237: a change of the counters' rates imitates a repair

**Found by** a model-run simulation for F213. **Narrowed, and partly open.** It was not shown on real processes, whose counters have one rate on one machine.

**How it shows.** All sources jump by 4 to 12 ms and stay there, while all counters' rates follow one sine. Within 10 minutes the group served wrong time in 20 of 60 runs with an amplitude of 20 ppm,
and in none of 120 with 1 or 5 ppm.

**Cause.** `updateFit` assumes a steady rate ([F49](bug-F49-repaired-source-stays-suspect.md)), but did not check it. It starts a new line whenever the last one misses the reference, so a changing rate eventually gives one that meets it.

**Fix.** The line must also follow the checkpoints before the jump, for four times the length of the refusal, within a quarter of the jump and at most 5 ms.

**Options.** Each cell is of 40 simulated runs, with 10 minutes of service before the jump and periods of 5 to 30 minutes. A repair happens during an outage of 1 to 6 minutes.

| The line must pass | Wrong time, 20 ppm | Repair refused after 3 minutes: 1 ppm | 5 ppm | 20 ppm |
| --- | --- | --- | --- | --- |
| No checkpoint (before) | 26 | 0 | 0 | 12 |
| One checkpoint, within half of the jump | 9 | 0 | 0 | 17 |
| One checkpoint exactly | 5 | 0 | 7 | 27 |
| All, within half of the jump | 6 | 0 | 0 | 25 |
| All, within a quarter (the fix) | 3 | 0 | 3 | 36 |

**Tests.** `TestRateChangeAfterSteadyServiceImitatesNoRepair` failed before. `TestRepairDuringOutageCountsOnNearlySteadyCounters` guards the recovery.

**Cost.** The table's refusals: on unsteady counters, a repair without a visible step can need a restart. The correct interval comes first.

**Open.** A node observes only the difference between its source and its counter. Each remainder gives it the inputs of a run in which a test requires service.

| Unrepaired sources are believed if | The run that looks the same | Expected to fail |
| --- | --- | --- |
| The rates change, and the nodes have too little history to know the earlier ones. After a possible leap second they use none. | The rates change at the jump, and a slew follows: `TestSourceCountsAfterInvisibleRepair` | `TestUnrepairedSourcesStaySuspectAfterRateChange` |
| The rates change and change back after the jump, by just its size | A slew on steady counters, in the same test | |
| They do so before the jump | A drift and its repair: `TestSourcesThatDriftAndStepToTrueTimeCount` | `TestJumpThatUndoesTemporaryRateChangeIsRefused` |

The code before the fix of [F213](bug-F213-repaired-drift-stays-suspect.md) refuses the last case, so that fix introduced it.
Refusing all three means a restart after every repair by a slew or during an outage, and after every repair of a drift below twice the bound. Those two tests would have to require refusal.

**Two prototypes of that refusal, undone.**

| Prototype | Marked tests that pass | Regular tests of `clock` that fail |
| --- | --- | --- |
| A line counts only with a history of four times the refusal | The first | 6, among them `TestSourceCountsAfterInvisibleRepair`. The history does not grow during a refusal, so a young node never gets enough. |
| Neither a line nor a checkpoint shows a repair | Both | 12, among them `TestRandomCompleteRepairsEndTheRefusal` |

**Since [holdover](holdover.md).** Closed: a false return gives wide, correct intervals.
