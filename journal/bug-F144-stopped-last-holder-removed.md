# F144: apply removed the last holder of the history once it had been stopped for a minute

**Found by** the developer who fixed F6, who listed it as a cost.

**How it showed.** The staying members would report `history_unavailable` and count as holders, so `apply` succeeded without a word about the bulletins.

**Cause.** A node cannot tell lost bulletins from those of a stopped member, and took them for lost after a timeout.

**Fix.** Such a member counts only if the operator of the applying node has created `accept-history-loss` in the current epoch's directory. The refusal names
the path. It still needs no particular member, and the file has no effect in later epochs.

**Options.** Requiring that each leaving host runs would let a dead or faulty one block its removal for good.

**Tests.** `TestLastHolderLeavesOnlyAfterTheOperatorAcceptsTheLoss` in `internal/node`.

**Cost.** A group that has lost bulletins needs that step for each change in which a host leaves.
