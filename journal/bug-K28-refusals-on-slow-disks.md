# K28: refusals on slow disks

**Found by** the project's own runs of the harness.

**Open.** [The entry for K27](bug-K27-refusals-on-overloaded-hosts.md) has the likely cause, and two attempts that failed.

**Test.** `TestSlowDisksCauseNoRefusal`, which reports in its log.
