# K319: a restore undoes a roster change, and did not say so

**Found by** reading, and shown by a model-run check: a removed firm published again, and no node reported anything.

**Cause.** No backup and no `roster_file` had the change. The members then have exactly the files of a group that never made it, so no rule can refuse the removed firm and admit it in that other group.

**Change.** Each start of a recovery's epoch logs the last signed roster with its members, and asks the firms to repeat any later change. `quorate status` has a line for it, and the runbook a step.
The removed firm is still a member until they do.

| Option | Why not |
| --- | --- |
| A problem in the status | Nothing would end it, and monitors would alert forever after each restore. |
| A quorum of identity keys signs each recovery | It is safe if the firms remember, but every restore would wait for 41 offline keys. |

**Tests.** `TestStatusOfARestoredGroupWarnsOfAnUndoneRosterChange`, and `TestRestoreKeepsARosterChangeThatNoMemberHas`, which is expected to fail.
