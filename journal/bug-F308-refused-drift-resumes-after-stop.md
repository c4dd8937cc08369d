# F308: a refused common drift is believed again after a node stops or restarts

**Found by** a model-run tester, as a remainder of F285. **Fixed** for a stop and an unavailable source. **Open** for a restart and a step.

**How it showed.** Four sources with bounds of 6 ms drifted by 500 ppm, and the group refused from 64 s on. After one node was killed, the others served time 28 to 31 ms off for 9 s, and stamped with it.
A brief step back of one source had the same effect. After a restart, time was up to 45 ms off for 38 s.

**Cause.** A node counted the contradicted members anew in each failed round. An unreachable or restarted member was none, so fewer than `n-f` remained and the node dropped its reference.
A step back ends a member's report, because it looks like the end of the drift.

**Fix.** After a failed round with `n-f` such members, the next one also counts unreachable members and unavailable sources. That only adds refusals, and a faulty member could already claim a contradiction.

**Tests.** Both cases of `TestRefusedCommonDriftStaysRefusedWithoutContradictedMember` got wrong time before. `TestRefusedCommonDriftStaysRefusedAfterRestart` is marked as expected to fail.

**Cost.** By reasoning, a member that stops or loses its source during F268's refusal can prolong it until its repair.

**Rejected by reasoning, not tried.** A node could remember the `n-f` for good, or count every member that restarted or stepped since. An opener can make them appear by omitting readings,
so one liar could then stop the group after a single repaired counter fault.
