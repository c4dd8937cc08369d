# F500: a faulty root makes a member pause all honest ones

**Found by** a model-run check on real processes, with 25 members. One faulty member sent each other one 6,000 to 9,000 short envelopes a second, within its budget.
Their routes named a victim as the collector. The victim paused all honest members, and answered 503 for time and publishes.

**Cause.** `Tree.handleEnvelope` replies to each new envelope, to the collector that `findCollector` reads from the root's own routes, also in a group without collectors.
Unlike forwarding, that reply has no rate. The collector charges each replying member, out of half a core for all of them.

**Fix.** `AdmitArrival` decides on the reply as on a copy, and `Tree.SendReceipt` follows it. The root pays `n` times the collector's cost, and beyond its rate the reply goes to the root itself.
No member gets both a copy and the reply, so one charge covers an envelope. A collector no longer charges for tags, which only the root checks.

**Options.** Ignoring `IsCollected` in a small group leaves the large ones. A rate inside the tree cannot tell the relay from `f` faulty roots, so those could force all votes onto the direct path.

**The same mistake.** The faulty members below an honest collector chose the number of its bundles, and it cannot check their tags. The root charged it for both.
A bundle is now free while it has no more replies than the root has routed through that collector.

**Cost.** None measured. The original script passes at 184,000 envelopes a second.

**Tests.** `TestFaultyRootCannotMakeACollectorPauseHonestMembers`, also with the relay as the root, and `TestFaultyMembersCannotHaveTheirCollectorCharged`.
