# F298: a successor that only the applier has corrected stops the group

**Found by** a model-run tester, who followed the advice that [F279](bug-F279-refusal-of-outdated-addresses.md) added to the refusal. Three of four members had installed a successor with wrong addresses.
The applier corrected its own copy, `apply` succeeded, and the group stopped.

**Cause.** The check judged the applier's copy. Each node prefers its own `roster_file`, since the applier may lie.

**Fix.** A host's report has the addresses that it would use, computed by the code that runs at the change. If either copy adds or moves another member, and the addresses differ, the host counts as faulty.
More than `f` of those cause a refusal, so a liar only excludes itself. Equal files never conflict. The first refusal now says that every copy needs the correction.

**Options not taken.** Preferring the applier's addresses would let it cancel a reviewed move. Dialing the previous address too would hide the mistake until the next change.

**Test.** `TestCorrectedSuccessorIsRefusedUntilTheHostsHaveItsAddresses` in `node`. On four processes, the group adopted the successor after the firms had installed the corrected file, and also after `set-address` on their own.

**Cost.** The host report, which is new in the unreleased peer protocol, is longer. A host reads and verifies `roster_file` for it, at most once in 100 ms.

**Remainder.** Only the other members that the applied file changed, added or moved were asked, which was [F313](bug-F313-installed-moves-of-unchanged-members.md).
