# F22: sources that stepped back are believed once they pass the archive's last stamp

**Found by** an independent model-run check. All sources stepped back 30 s and all nodes restarted. They refused for 30 s, and then served the wrong time.

**Cause.** The floor was a constant, although the node knew from its counter that time had passed.

**Fix.** Until its first round, a node uses the floor as its reference, and carries it forward on the counter. A source behind it is latched like one that jumped.

**Options.**

- Advance at `max_drift_ppm` from the start. A counter that is 4% fast while the node waits for peers would then overtake true time, and refuse correct sources for good.
  So the floor advances at the largest supported drift (10% slow) until something has been behind it. It also allows for an inserted leap second.
- Advance only after a contradiction. That misses sources that are silent for the first 30 s.
- No latch. The drift allowance then absorbs a step of 10 ms within a minute.
- Store the counter with the boot id, so that the floor also advances while the process is down. It does nothing after a reboot, and needs a disk write for time.
  So a node that starts after the wrong time has passed the stamp cannot tell (K2).

**Tests.** `TestSourcesThatPassArchivedStampStayRefused`. `TestFastCounterDoesNotAdvanceFloorPastTrueTime` and `TestFloorAllowsForInsertedLeapSecond` guard against a false refusal.

**Cost.** If the archive's stamps are in the future, the refusal no longer ends when real time passes them: to a node that is this very bug. It takes a restart then, or `ignore_archived_time`.
