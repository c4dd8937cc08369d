# The stored time state, and `time reset`

**Problem.** A restart made a node forget the time that its sources contradicted. So a routine restart of the group turned a correct refusal into wrong time.

**Decision.** The state is in `data_dir/time-state`, with a description of the counter's origin. `quorate time reset` discards it.

**The origin.** The `boot_id` alone is too weak. The raw clock stops during a suspend while the node is down, and a container's time namespace shifts it.
So the origin also has the total time in suspends and the namespace's offsets. A process that has seen a suspend has added its own estimate to the counter, and states no origin.

**A damaged file** gives a warning and a cold start, as a replaced disk does. Refusing to start would turn one bad sector into an outage, and the other members keep their state.

**`ignore_archived_time` stays.** The reset could store the archive's floor, and ignore it until a later stamp exists. But an operator who resets while all sources are
1,024 weeks behind would then lose that check too, and signed stamps are stronger evidence than the state. So it would need its own flag, which is the same two
overrides under other names, and would break the released runbook. At first a start with the setting also skipped the state. But the setting stays until real time
has passed the wrong stamps, and for that long every restart would have legitimized a common jump. So the runbook now has a reset.

**`quorate dev`** deletes the file at its start, since its source begins at the host clock each time.
