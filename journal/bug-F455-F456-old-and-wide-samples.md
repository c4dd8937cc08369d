# F455 and F456: a holdover compared samples that were far apart in age or precision

**Found by** a model-run check with four processes, for F456 with real chronyd.

## F455: an old repair counted as a simultaneous step

Source 0 was repaired at the start of an outage of all nodes, and source 3 jumped at its end. Both nodes saw their step at the restart, which counted as a common fault, so time stopped with one wrong source.

**Fix.** A step back to the holdover time proves a present fault only if the previous sample is within the repair delay. A step away from it still counts at any age, since the source is then wrong now, or the counter was.

**Cost.** None known. **Test.** `TestOldRepairAndNewJumpAreNoCommonFault`.

## F456: time did not resume after chronyd had followed a jump and its repair

After a step of its reference, chronyd overshoots for about 5 s, with an error bound of the order of the step. The holdover time is a sample's center minus an offset, so those centers took it along, and the repaired sources stayed suspect.

**Fix.** While the samples are over 8 times as wide as the holdover time, the probation continues, so that time rests on the counter. The first comparable sample starts the test for a repair.
No timer is needed: the drift allowance makes a lastingly wide source comparable.

The answers of 84 chronyd 4.3 processes, with steps of 20 ms to 5 s for 6 to 25 s, were replayed in the simulation. Groups without time 80 s after the repair, of 168 each:

| | All 4 sources | 1 member | 1 source of 3 | 1 source of 4, a member down |
| --- | --- | --- | --- | --- |
| Before | 13 | 22 | 2 | 0 |
| After | 0 | 0 | 0 | 0 |

**Rejected.** Ignoring such samples for 15 s. It is as safe as a lost packet, but five tests of liveness failed: the correct, wide samples after a precise lie look the same.

**Cost.** A holdover lasts longer if its source becomes much wider, by about 0.3 s for each millisecond of the samples' width. Its readings count as before.

**Test.** `TestTimeResumesAfterChronyHasFollowedAJumpAndItsRepair`.
