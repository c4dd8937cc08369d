# F541: a first start counts as the admission of a loss

Found by a model-run check of the fix of F401, with three faulty members of ten on real processes.

**How it showed.** Two members started for the first time in a running group. The faulty ones offered them a link two above their heads, and had it confirmed while their rejoin queries were open.
In 3 of 6 groups, one crossed a false hole and discarded its engine. The signers kept their locks, so the hole was filled and nothing was lost.

**Cause.** A hole needs more than `f` witnesses, and each peer with an empty directory was one. A first start is no fault, so `f` offers and one new member sufficed.

**Fix.** An empty peer is a witness only if the rejoin's answers call for a recovery: all awaited peers have answered, and too few have all their votes. A restored peer always is one.
By the runbook, a member without a backup is marked, and so counts as restored.

**Cost.** More than `f` unmarked empty disks may coincide with damage at all other holders of a link, while `n-q+1` members have all their votes.
If at most `f` peers offer later links, the nodes below that hole then wait for a restore of the group, which the hole needs anyway.

**Test.** `TestEmptyPeerHasLostStateOnlyInAGroupThatNeedsARecovery`.
