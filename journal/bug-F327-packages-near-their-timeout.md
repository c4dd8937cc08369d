# F327: two packages come near `go test`'s timeout on two cores

**Found by** runs of all tests on two cores of a shared machine. The limit for a package is 600 s. Each figure is one run, at load averages of 50 to 170.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `acceptance` took 527 and 534 s. | It has grown since [F77](bug-F77-tests-fail-on-two-cores.md), and ran three tests at once. | Four run at once: 369 to 393 s beside the harness's tests, which took 336 to 341 s and passed. Six gained nothing (382 s). |
| `internal/node` took 417 and 414 s. | It ran two tests at once, which mostly wait. | Four run at once: 234 s. |
| Its test of 101 nodes took 122 s. | It ran beside the simulations of `internal/clock`, as it did beside `internal/sim` before F77. | `internal/clock` takes the lock of `internal/testlock` too. |

**Test.** `go test ./...` on two cores then passed in 20 minutes, at load averages of up to 300. `acceptance` took 484 s, and `internal/node` 244 s.
No limit, workload or seed has changed.

**Cost.** On up to four cores, `internal/node` and `internal/sim` may wait for `internal/clock`.
