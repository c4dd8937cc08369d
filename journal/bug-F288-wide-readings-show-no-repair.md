# F288: a repair on a slower path stays refused if the other readings are wide

**Found by** a model-run tester, as a remainder of F269. **Open.** A fix gave wrong time, and was undone.

**How it showed.** One node of four was down, and two sources claimed 5 ms. The third was 12 ms ahead for 90 s, and then correct with a round trip of 30 ms. The group refused for 218 and 231 s after the repair.

**Cause.** Only readings narrower than the offset end such a latch.

**Failed attempt (2d53dc3).** The latch stayed, and the source gave the provisional readings of [F287](bug-F287-small-counter-error-keeps-source-suspect.md). They caused [F305](bug-F305-provisional-readings-give-wrong-time.md).

**Test.** `TestRepairOnSlowerPathCountsWithWideReadings` is marked as expected to fail.

**Since [holdover](holdover.md).** Closed.
