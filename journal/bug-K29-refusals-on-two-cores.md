# K29: refusals beside other groups on two cores

**Found by** the project's own runs of the harness.

**Open**, and no fix was tried. [The entry for K27](bug-K27-refusals-on-overloaded-hosts.md) has the measurement: the processors are too few.

**Test.** `TestStarvedHostsRefuseNothing`, which reports in its log.
