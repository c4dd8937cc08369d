# F316: the test of a publish that waits for a repair depends on speed

**Found by** a run of `internal/node` at a load average of 230, in which `TestPublishWaitsForTheRepairOfItsIDLookup` got the error of the damaged link.

**Cause.** The test stops the counter of a copy of the node, to disable the wait's 2 s. `Publish` continues at the service's node, so the limit applied all the same.

**Fix.** The test calls `publishAcrossEpochs` of the copy. **Cost.** None.

With the repair delayed by 3 s, the old test fails and the new one passes.
