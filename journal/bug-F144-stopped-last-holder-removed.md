# F144: apply removed the last holder of the history once it had been stopped for a minute

**Found by** the work on F6, which listed it as a cost.

**How it showed.** The staying members would report `history_unavailable` and count as holders, so `apply` succeeded without a word about the bulletins.

**Cause.** A node cannot tell lost bulletins from those of a stopped member, and took them for lost after a timeout.

**Fix.** Such a member counts only if the operator of the applying node has created `accept-history-loss` in the current epoch's directory. The refusal names
the path. It still needs no particular member, and the file has no effect in later epochs.

**Options.** Requiring that each leaving host runs would let a dead or faulty one block its removal for good.

**Tests.** `TestLastHolderLeavesOnlyAfterTheOperatorAcceptsTheLoss` in `internal/node` covers the rule, and `TestApplyGivesUpLostBulletinsOnlyWithTheOperatorsFile` its use by running nodes.

**A lead that is no bug.** A tester saw `apply` succeed right after damage, on heartbeats that predated it. A heartbeat follows a node's own knowledge by one sample of 250 ms and a tick. A fresh query would shorten that, but no check can see
damage that no read has met yet, or that comes just after it. Either equals damage just after the change, which the `f+1` holders are there for. A leaving host keeps its disk.

**Cost.** A group that has lost bulletins needs that step for each change in which a host leaves.
