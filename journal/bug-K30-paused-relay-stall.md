# K30: a paused relay stalls the group for over 100 ms

**Found by** the project's own runs of the harness.

**Open**, and no fix was tried. [The entry for K27](bug-K27-refusals-on-overloaded-hosts.md) has the assumed cause.

**Test.** `TestPausedRelayStallsBusyHostsForAtMost100ms`, which reports in its log.
