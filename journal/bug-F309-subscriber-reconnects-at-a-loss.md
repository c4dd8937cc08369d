# F309: a subscriber reconnects every second, and reports no loss

**Found by** a model-run tester of F291's fix, which caused the reconnections. `subscribe --sender` of a silent sender with lost bulletins never ended with an error.

**Cause.** The client confirms a loss on a second connection. While no record moves its cursor into the later epoch, each connection starts with a progress line of the earlier one. That line names no loss, and reset the first sighting.

**Fix.** The client remembers the lost sequences, and they count until its position has passed them.

**Test.** `TestLossIsReportedIfEachConnectionStartsWithoutIt` in `client`. **Cost.** None.
