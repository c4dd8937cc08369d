# F288: a repair on a slower path stays refused if the other readings are wide

**Found by** a model-run tester, as a remainder of F269. **Fixed,** within the limits of [F287](bug-F287-small-counter-error-keeps-source-suspect.md).

**How it showed.** One node of four was down, and two sources claimed 5 ms. The third was 12 ms ahead for 90 s, and then correct with a round trip of 30 ms. The group refused for 218 and 231 s after the repair.

**Cause.** Only readings narrower than the offset end such a latch.

**Fix.** The latch stays, and the source gives the provisional readings of F287.

**Test.** `TestRepairOnSlowerPathCountsWithWideReadings` failed before.

**Cost.** None beyond F287's.
