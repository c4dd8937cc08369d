# K353: CI never ran the race detector

**Found by** a review of the tests.

**Result.** It found no race in `node`, `api`, `follower` or `publish`.

**Fix.** `.ci/race` runs each test in a process of its own. With 16 tests side by side in one process, one that needs 9 s alone took 144 s, and the package did not end within 15 minutes.
The 435 tests of `node` and `api` need 42 minutes of processor time. They took 6 minutes on 32 cores at a load average of about 200, at a low priority.

**Left out.** `.ci/run` skips the step below 16 cores, where it would not fit. The group of 101 nodes did not finish its test in 14 minutes with the detector.
`TestIdleConnectionsLockNobodyOut` passes with it, but takes 2 minutes.

`store` had no race either. Only `TestThreePhaseStore` did not end within 10 minutes.
