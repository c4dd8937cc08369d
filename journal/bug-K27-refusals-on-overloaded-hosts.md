# K27 to K31: refusals and stalls on overloaded hosts

**Found by** the project's own runs of the harness. [A later entry](own-load.md) has the fix of K28, and what remains of the others.

Each has a test in `internal/sim/overload_test.go` that gives the same symptom in a smaller group, under 3,000 bulletins a second. The simulator has no processors, so each test replaces
them by an assumed cause. It shows that this cause suffices, and not that it was the cause of the original run. A refusal is a bulletin that waits for a batch until a node would answer 429.

| | Symptom | Test | Assumed cause |
| --- | --- | --- | --- |
| K27 | 301 nodes refuse a fifth of the load | `TestLargeGroupOnBusyHostsRefusesNothing` | 101 members, whose sync and verification take up to 0.9 s, as measured at 301 nodes |
| K28 | Refusals in `restore`, and on a slow disk | `TestSlowDisksCauseNoRefusal` | 25 members, with syncs of up to 0.4 s, as measured in `bad-counter` |
| K29 | 429 in the late-release test on two cores | `TestStarvedHostsRefuseNothing` | 7 members that wait up to 1 s for a processor. With 0.4 s there was no refusal. |
| K30 | A paused relay stalls the group for over 100 ms | `TestPausedRelayStallsBusyHostsForAtMost100ms` | 25 members, with delays of up to 4 ms and syncs of up to 8 ms |
| K31 | Refusals in `twins` | `TestTwinsOnBusyHostsCauseNoRefusal` | 25 members, six twins, and 2 ms for each message. With 0.5 ms there was no refusal. |

The tests of refusals also have four to ten changes of relay, which is [K26](bug-K26-honest-relays-replaced.md).

**An attempt for K27 and K28.** Part of the cause is logic. Blocks shrink when their votes take over 0.25 s, also if slow syncs and not their size cause that.
With syncs of up to 0.4 s they stay at 8 KiB. These are the bulletins that 25 simulated members delivered in 12 s, of 36,000, for one seed:

| Variant | Syncs of up to 0.1 s | 0.2 s | 0.4 s |
| --- | --- | --- | --- |
| As it is | 34,996 | 13,236 | 1,224 |
| Three of the relay's own syncs are added to a block's target time | 34,542 | 21,290 | 1,612 |
| That time is at least six syncs, and a sender's window allows for twenty | 34,996 | 23,478 | 2,039 |

Neither ends the refusals, and the second fails `TestSenderWindowFollowsDeliveryDelay`. Larger blocks could also harm a group whose disks are slow because of the load,
which only the large scenarios would show. So neither was kept. Why syncs of 0.4 s still leave so little was not traced.

**Not tried.** No fix was built for K29 to K31, and the speed targets of `three-sites` and `batch` have no test. The [fixes for lost certificates](bug-F75-drop-in-bandwidth.md#a-silent-relay)
shorten a change of relay in the simulator, and their effect on `relay-paused` is not measured. The late-release test still runs alone.

## Measurements

On an otherwise idle machine with 32 cores, in three runs each, in turn with `84cf6bb`. In each case the refusals come with processors that are too few.

| | Set-up | Got 429 | At `84cf6bb` | Processors |
| --- | --- | --- | --- | --- |
| K27, at `5494ce7` | 301 nodes, 3,000/s for 15 s | 43, 44, 38% | 38, 27, 23% | The nodes report 31.7 to 33.5 cores, so all. At most one change of relay. |
| K31, at `5494ce7` | `twins` on 16 cores | 57, 53, 41% | 43, 26, 10% | 81 processes |
| | The same with `--fault-free`, 15 s | None | None | The 61 nodes and the harness already take 14.4 of the 16. |
| K29, at `11d7604` | `byzantine-late-release` with 7 nodes at 20/s, on 2 cores | None | None | 68% idle |
| | Six such groups on those cores | None | None | 5 to 6% idle |
| | Twelve | Every group | Every group | At most 1% idle |

So beyond its capacity the machine refuses more than at `84cf6bb`. That cost was not traced.
With eighteen groups, one run of 54 also broke the harness's `release` rule. It was not examined; a stall of over 10 s would explain it (K10).
