# F338: one wider reading makes a refused common drift believed again

**Found by** a model-run tester. **Open,** as a case of [F308](bug-F308-refused-drift-resumes-after-stop.md).

**How it showed.** Four sources with bounds of 6 ms drifted by 500 ppm, and the group refused. After the round trip to one source rose to 40 ms, time was 27 to 38 ms off for most of the remaining 25 s.
After a claimed bound of 30 ms for 2 s, time was 28 ms off for 2 s.

**Cause.** The wide sample overlaps its node's reference, so the reading is no longer suspect. `countContradictedMembers` then finds fewer than `n-f`, and the other nodes drop their references.

**Attempt.** After a failed round with `n-f` contradicted members, a prototype also counted each reading that overlaps both the node's source and its reference.
The second row is the scenario of [F332](bug-F332-wrong-source-prolongs-a-refusal.md), in which the silent source returns correct and wide.

| Simulation | Without it | With it |
| --- | --- | --- |
| A bound of 30 ms during a refused drift | Wrong time | None in 1 minute |
| Two repaired counters, then a bound of 400 ms | Service after 15 s | Refusal after 10 minutes |
| The same with 6 to 100 ms | Service after 28 to 29 s | The same |

It was not kept. As in F332, the refusal lasts and needs only one fault at a time, whereas the wrong time needs a lasting drift of more than `f` sources.

**Test.** `TestRefusedCommonDriftStaysRefusedAfterWideReading` in `internal/clock` is expected to fail.
