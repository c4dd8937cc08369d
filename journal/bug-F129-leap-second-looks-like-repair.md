# F129: sources that are 1 s ahead count again after an inserted leap second

**Found by** a model-run tester of the time fixes. 84cf6bb has it too. All sources jumped 1 s ahead and then inserted an announced leap second. The group served time 1 s ahead.

**Cause.** That of [F114](bug-F114-latch-outlasts-leap-second.md): the wrong sources landed on the latch's reference, which was on the old time scale.

**Fix.** A step of a whole second at an announced leap second is no repair.

**Test.** `TestMonthEndLegitimizesNoDetectedJump`, with offsets of 1 s.

**Cost.** That of F114.
