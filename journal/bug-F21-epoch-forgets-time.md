# F21: a roster change makes the group believe sources that have jumped

**Found by** an independent model-run check. All four sources jumped a day ahead, and a successor was applied 0.3 s later. The group served and stamped the wrong day.

**Cause.** Each epoch got a new timekeeper, which is a cold start: no reference, no suspicion, no leap second, no polling state. Only the previous epoch's
keeper was kept for its rounds, so a round of 5 s ago was 404 after two changes (the second half of F66).

**Fix.** `InheritState` passes on everything that describes the host and not the roster: the reference, the archive's floor, the leap state, a dispute, the samples,
the latch, the counter check, the counters and the kiss-of-death schedule. It also keeps each epoch's last rounds, with their roster, until they expire.

**Options.** One keeper for the life of the process would have to change its roster under every method. Serving the old epoch's rounds in the new one would rest
an answer on members that were just removed. A check in `roster apply` does not help alone: it now refuses while sources are suspect, which defeats the first script,
but the old code still stamped the wrong day when the sources fell silent, the successor was applied, and they returned wrong. The adapted script does that.

**Tests.** `TestNewEpochDoesNotLegitimizeJump` in `internal/clock`; `TestNextEpochRefusesSourceThatJumped`, `TestNextEpochObeysDenial` and `TestRoundOutlivesSeveralEpochs`
in `internal/timekeeper`; `TestTimekeeperContinuesInNextEpoch` in `internal/node`.

**Cost.** None. A member that is new in an epoch still starts cold.
