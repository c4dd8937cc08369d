# F286: a freeze of a member that the group needs stops time for hours

**Found by** a model-run tester. **Fixed,** except for [F287](bug-F287-small-counter-error-keeps-source-suspect.md).

**How it showed.** One node of four was down, and another was frozen with its counter for 2 s. The group still refused time and publishes 300 s later, and status blamed the correct source.
Two nodes that froze together, or a counter at -1,500 ppm for 30 s, had the same effect. With the fix, all three cases served at the first check, 5 s after the fault.

**Cause.** Only a round could blame the counter, and no round succeeded without the suspect source.

**Fix.** The node also blames its counter if `f+1` witnesses in a failed round agree with its source, and miss its reference by more than any member's reference would allow. One of them is correct.
A witness is a member whose signed anchors have followed its own counter since before the node's last round. A smaller error stays refused (F287).

**Rejected.** Taking any `f+1` counted readings believes a common jump once `f+1` nodes restart. `TestRestartedMembersAreNoWitnesses` gets wrong time with that rule.

**Tests.** `TestGroupResumesAfterFreezeOfNeededMembers` and `TestGroupResumesAfterRateFaultOfNeededMember` failed before.

**Cost.** 48 bytes for each member. The frozen node itself still refuses until its counter check ends, which takes 1,000 times a round's width. A group that needs its vote publishes nothing meanwhile.
