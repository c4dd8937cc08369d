# F159: jumped sources that are slewed back are believed before they are right (open)

**Found by** the model-run tester of [F153](bug-F153-slew-through-whole-second.md), in its control. 84cf6bb has it too. All sources jumped 1.5 s ahead and were slewed back at 2%.
The group served and stamped time 18 ms ahead, and then took the correct sources for suspect.

**Cause, by the code.** Each sample of a moving source sets the latch again, against a reference that has grown by the drift allowance. The poll that enters that reference undoes half of the remaining offset, and counts as a repair.

**Fix.** None was tried.

**Test.** `TestSlewIntoDriftAllowanceIsRefused`, an expected failure.
