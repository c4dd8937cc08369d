# F159: jumped sources that are slewed back are believed before they are right

**Found by** the model-run tester of [F153](bug-F153-slew-through-whole-second.md), in its control. 84cf6bb has it too. All sources jumped 1.5 s ahead and were slewed back at 2%.
The group served and stamped time 18 ms ahead, and then took the correct sources for suspect.

**Cause.** Each sample of a moving source sets the latch again, against a reference that has grown by the drift allowance. The offset was measured to the edge of that allowance,
so the poll that entered it undid half of the offset, and counted as a repair.

**Fix.** Three rules, for the three kinds of evidence.

| Evidence | Rule |
| --- | --- |
| A step | The movement that the source's last rate explains is no part of it, so a slew is never a step. The offset is measured to the reference without its allowance. |
| The line through the samples | It must meet the reference at the time of the last round, where that is narrow, and miss the jumped source both there and at the latch. |
| A wider bound | It must cover the offset without the allowance. |

**Options.** Keeping the first latch fails for a repair in two steps: the line through a source that rests at its second offset misses the first. Comparing a step with the largest
offset delays a step that ends a slew. Waiting one more sample after every step would delay every ordinary repair by a poll period.

**Tests.** `TestSlewIntoDriftAllowanceIsRefused`, and `TestSlewedSourcesCountOnlyOnceTheyAreCorrect` for slews of 500 ppm to 8% and an exponential one. All of these failed before.
`TestSourcesThatAreRepairedInTwoStepsCountAfterTheSecond` guards the first option.

**Cost.** After a slew the group resumes once the samples show a steady rate. By calculation that takes twice their width over `max_drift_ppm`: 3 s for 0.3 ms.
