# F114: sources that were suspect before a leap second stay suspect, although they are correct

**Found by** a model-run tester of the fixes of F23 and F49, which caused it. Three sources applied the leap second 10 s early, or all jumped and returned correct during an outage around it. The group refused until a restart.

**Cause.** The latch survived the leap second with its intervals on the old time scale, while the record of earlier samples was dropped, so no step was visible.

**Fix.** That record survives too. Whole seconds that a leap can explain count in neither the step nor the offset, nor in the line through the samples. If the offset itself is a whole second, the announcement decides:

| The source | First sample after an announced leap second | Any other sample |
| --- | --- | --- |
| Does not step | Right, if its offset has the announced direction: it leapt early | Unrepaired |
| Steps by a second | Unrepaired: it followed the leap (F129) | Repaired |

**Options.** Dropping the latch at the leap second, as 84cf6bb did, accepts small jumps. Shifting it by the announced second fails for a false announcement, and for an outage that hides a true one.

**Tests.** `TestSourcesThatAreCorrectAfterLeapSecondCount` and `TestLeapSecondInOtherDirectionIsNoRepair`.

**Cost.** More than `f` sources whose repair is a whole second, at the midnight of a leap second that they announce falsely, stay suspect until a restart. They look exactly like F129.
