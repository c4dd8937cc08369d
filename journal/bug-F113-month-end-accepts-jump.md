# F113: after an ordinary month's end, the group serves a common jump that it had detected

**Found by** a model-run tester of the fix of F23, which caused it. All sources jumped 900 ms ahead at 23:59:25, and the group refused. A step of 2 ms after midnight made it serve and stamp that time.

**Cause.** Without a round, a leap second is not ruled out, so the reference grew by 1 s on each side. Any step towards it then ended the latch.

**Fix.** Two rules.

- The reference is three intervals a second apart, and no longer their hull (`resolveReference`). That also ends F23's cost of an undetected jump during an outage.
- A step ends a latch only if it undoes at least half of the offset (`isRepairedByStep`). The same mistake needed no month's end: after 5 minutes of drift allowance, a step of 2 ms ended a latch of 20 ms.

**Options.** Trusting the node's own source that no leap second is announced fails, because that source is the suspect. Demanding the exact offset fails for a source that drifted while it was faulty.

**Tests.** `TestMonthEndLegitimizesNoDetectedJump`, `TestJumpDuringPartitionAtMonthEndIsRefused`, and a new case of `TestUnrepairedSourcesStaySuspect`.

**Cost and limit.** A repair in many small steps is recognized by the line through the samples, some seconds later. After a month's end without a round, a common step onto a whole second is taken for a leap second (K2).
