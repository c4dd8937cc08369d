# F188: `chown -R` marks an intact directory as restored

**Found by** a model-run tester of the [F109 fix](bug-F109-restore-in-place.md). After a power loss, three start scripts ran `chown -R` on `data_dir` and wrote a pid file beside it. The nodes waited for a dead fourth member.

**Cause.** A directory counted as moved if its change time was after its modification time, and any later change of the parent followed.

**Fix.** The rule now names all that a rename does: the directory changed after all of its files, the parent was modified at that instant, and no file was created there then.
By reading, a backward step of the clock could trigger the two other signs. A copy now also needs a change time after the last write, and an overwritten `ORIGIN` a write after its own birth.

**Options.** Dropping the sign of a move is the only rule without false alarms, but brings back a fork, which is worse than a wait that an operator can end.

**What remains.** A `chmod` of the directory alone, within 20 ms of a removal or a new subdirectory in its parent, leaves the same times as a move. So does a `chown -R` after a backward step as a copy, if the node has not written since the clock regained the step.

**Tests.** `TestChangeOfModeAndOfTheParentIsNoRestore` and `TestBackwardStepOfTheClockIsNoRestore` in `origin`. The second uses constructed times, since a test cannot set the clock.

**Cost.** A move is no longer recognized if the parent changes again before the start. The runbook's line for `ORIGIN` covers it.
