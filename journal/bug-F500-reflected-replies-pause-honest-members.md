# F500: a faulty root makes a member pause all honest ones

**Found by** a model-run check on real processes, with 25 members. One faulty member sent each other one 6,000 to 9,000 short envelopes a second, within its budget.
Their routes named a victim as the collector. The victim paused all honest members, and answered 503 for time and publishes.

**Cause.** `Tree.handleEnvelope` replies to each new envelope, to the collector that `findCollector` reads from the root's own routes, also in a group without collectors.
Unlike forwarding, that reply has no rate. The collector charges each replying member, out of half a core for all of them.

**Open.** No fix was tried in the product. The direction is to charge the root `n` times the collector's cost for each reply to a third member, as `admitForwarding` does,
and to reply directly beyond that. Ignoring `IsCollected` without `usesCollectors` ends the test's case of 61 members, but not that of a larger group.

**Test.** `TestFaultyRootCannotMakeACollectorPauseHonestMembers` is expected to fail.
