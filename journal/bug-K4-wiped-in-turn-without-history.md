# K4: members without fetch_history were wiped in turn at a full margin

**Found by** the project's own list of limits.

**How it showed.** After each member had started from a checkpoint with `fetch_history = false`, no node had the old bulletins.

**Cause.** The margin counted a member only while it was fetching.

**Fix.** A member that lacks skipped bulletins counts against the margin whatever the setting, so the runbook stops the operator at the `f`-th.

**Options.** Overriding the setting when too few members have the history would let `f` liars fill the disk of a member that has declined it.

**Tests.** `TestMembersWithoutHistoryCountAndKeepItsHoldersInTheRoster` in `acceptance`.

**Cost.** Each such member lowers the margin for good.
