# K31: refusals beside members that run twice

**Found by** the project's own runs of the harness.

**Open**, and no fix was tried. [The entry for K27](bug-K27-refusals-on-overloaded-hosts.md) has the measurement: the processors are too few.

**Test.** `TestTwinsOnBusyHostsCauseNoRefusal`, which reports in its log.

**Measured** at 61 nodes on an otherwise idle machine with 32 cores, with `babad68` and `84cf6bb` in turn. All six runs of `twins` passed, without a refusal, so the refusals need a slower machine.
The p99 was 991, 675 and 685 ms, against 740, 317 and 315 at `84cf6bb`. That cost of the corrections was not traced.
