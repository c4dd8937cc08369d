# F317: a test searches a wiped node before its history fetch has begun

**Found by** a run of all tests, in which `TestRandomFaultsKeepPromisesWithRetention` got 503 `catching_up` for its final search.

**Cause.** The last fault wiped a node, which started from a checkpoint. The test killed it within 0.9 s of its becoming live, and searched it within 0.5 s of the next time.
The fetch of the skipped history starts at a tick of 1 s while a node is live, and by the log's times both periods fell between two ticks. That refusal is documented.

**Fix.** The final checks wait until the node reports no unfetched bulletin. The search must then succeed at once and be complete, as before. **Cost.** None.
