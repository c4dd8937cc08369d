# F77: `go test ./...` fails on two cores

**Found by** an independent model-run check, in two of two runs. The false verdict among its failures has a file of its own.
The rest came from runs that were pinned to two cores of a machine at a load average of 30 to 75, and from repeating the newest tests there.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `acceptance` took 454 to 573 s of its 600. | Two tests ran at once, and they mostly wait: the package uses 300 s of processor time. | At least three run at once: 312 to 368 s. Four took 209 s alone, but leave too little for the harness's tests, which run beside them. |
| `TestLargeGroupCollectsVotesDespiteSilentThird` timed out in one of three runs, and took 109 and 184 s in the others. | Its 101 nodes ran beside `internal/sim`, and so on one core. There they lose their time again and again. On two cores the test takes 35 to 48 s. | On up to four processors, `internal/testlock` makes the two take turns. |
| `TestRetentionFreesAFullDisk` failed in 20 of 400 subtests. | Its commits outran the first checkpoint, and only links of a checkpoint can leave. | It waits for the background writes. 0 of 800 failed. |
| `TestStoreStaysIntactAfterItReleasesItsBuffers` failed in 2 of 200 runs. | `ReleaseBuffers` ran during a background checkpoint, which had emptied the memtable but not the buffers. | It waits for that checkpoint. 0 of 400 failed. |
| `TestMemberThatTheRestoreLeftOutStopsServingTheForkedSender` found a second forked sender once. | The backups could precede that member's opening entry. | They wait for every opening entry. |
| Not seen, found by reading | `acceptance` ignored the port reservations of the other packages' tests, and made none. | It uses the same abstract sockets. |

**Wrong guess.** On one core, a third of the 101 nodes' time went into the review of late release times, in which each node asks up to 100 peers about each late link.
Without any review the test was no faster (195 s against 129 s, one run each), so the product is unchanged. That load is real, and arrives when a group is already slow.

**Rejected.** A lower priority for the simulator would let any other job on the machine push it past its timeout.

**Not reproduced.** `TestRandomFaultsKeepPromisesWithRetention` passed in every run.

**Cost.** On few cores, `internal/node` or `internal/sim` waits for the other. No limit, workload or seed has changed.
