# K27 to K31: refusals and stalls on overloaded hosts

**Found by** the project's own runs of the harness. **All are open.** None of those scenarios was run again: the machine was shared, so its results would have shown nothing.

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

**Not tried.** No fix was built for any of these, and the speed targets of `three-sites` and `batch` have no test. The [fixes for lost certificates](bug-F75-drop-in-bandwidth.md#a-silent-relay)
shorten a change of relay in the simulator, and their effect on `relay-paused` is not measured. The late-release test still runs alone.
