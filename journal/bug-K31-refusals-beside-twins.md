# K31: refusals beside members that run twice

**Found by** the project's own runs of the harness.

**Open**, and no fix was tried. [The entry for K27](bug-K27-refusals-on-overloaded-hosts.md) has the assumed cause.

**Test.** `TestTwinsOnBusyHostsCauseNoRefusal`, which reports in its log.

`twins` passed one run at 61 nodes at `a8df6d6`, without a refusal. One run does not show that it is fixed.
