# F292: 410 `expired` before an epoch's first opening entry

**Found by** a model-run tester, by reading. A package test gave the wrong answer in three runs of five. It was not run on separate processes.

**How it showed.** A standby took over unnoticed, and admitted an id without a deadline. The primary admitted a retry whose deadline had passed. The roster changed before either had answered.
The primary answered 410 in the new epoch, and the standby then opened there and delivered the id.

**Cause.** A drop was confirmed if the stored incarnation was not above the process's own. In a new epoch both are 0, although the other process's request outlives the closing.
The pause of a roster change hides this for three block lifetimes, so the first version of the test passed. The primary must fail to open for that long, and the standby's pause must end later.

**Fix.** A process confirms a drop only in an epoch in which it has opened.

**Test.** `TestDropAwaitsAnOpeningEntryInTheNextEpoch` in `internal/node`.

**Cost.** A process that cannot open in the new epoch answers 503 or 504 instead of 410.
