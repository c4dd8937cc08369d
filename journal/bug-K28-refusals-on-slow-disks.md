# K28: refusals on slow disks

**Found by** the project's own runs of the harness.

**Fixed.** Blocks and windows shrank for delays that their size did not cause. [The entry for the load estimate](own-load.md) has the fix, and [that for K27](bug-K27-refusals-on-overloaded-hosts.md) two attempts that failed.

**Tests.** `TestSlowDisksCauseNoRefusal`, and the scenario `slow-disks`.
