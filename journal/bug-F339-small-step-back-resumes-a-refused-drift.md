# F339: a small step back makes a refused common drift believed again

**Found by** a model-run tester. **Open,** as a case of [F308](bug-F308-refused-drift-resumes-after-stop.md).

**How it showed.** Four sources with bounds of 6 ms drifted by 500 ppm, and the group refused. The links took 5 ms each way. After one source stepped back by 15 ms for 2 s, all nodes served time 11 to 27 ms off for 8 s.

**Cause.** A step above the sample's width ends the node's report of a bad counter, so fewer than `n-f` members seem contradicted.

**Attempt.** The undone `d07cd95` counted a reading that misses the node's source. The links' delay widens both intervals, so after a small step they still overlap. No other fix was tried.

**Test.** `TestRefusedCommonDriftStaysRefusedAfterSmallStepBack` in `internal/clock` steps by 20 ms, and is expected to fail. It gets wrong time with `d07cd95` too.
