# F775: the copy of the rosters keeps an undone recovery, and misses every later change

**Found by** a model-run check of [the copies](bug-K319-restore-undoes-a-roster-change.md), on five real nodes without a liar.

**How it showed.** A restore ran with time sources a day ahead. The firms repeated it from the same backups, removed a member, and restored again. The removed firm then published, and no node had logged a failed copy.
With correct sources it got 503.

**Cause.** A node never replaced a copy with a higher sequence floor, which it took for the later recovery.

**Fix.** A node replaces each copy that lacks its rosters. If that has a higher floor, it first waits until it is live, which shows that a quorum is in its epoch.
Replacing it at once would let an old backup of an undone epoch delete the group's rosters.

**Cost.** One check of the health each second during that wait.

**Test.** `TestOnlyALiveNodeReplacesACopyWithAHigherFloor`.
