# F34: a member with a stalled disk counted as serving

**Found by** an independent model-run check, on unchanged processes.

**How it showed.** One node's file system was frozen, and all reported a margin of 1. Stopping another node, as the runbook allows, stopped the group.

**Cause.** The state covered failed writes, and not a write that never returns.

**Fix.** A node reports `storage_unavailable` while its pending or its last commit has taken longer than a block gathers votes. An idle node writes and syncs
one byte in each block lifetime, since the margin would otherwise be wrong in a quiet group, which is when maintenance is done.

**Options.** `Live` also shows a stall, but a liar can turn it off. An empty commit as the probe would rotate the log of an idle node.

**Tests.** `TestMemberWithStalledDiskDoesNotCountAsServing` in `internal/node`, idle and with a bulletin.

**Cost.** One sync in 2 s at an idle node, behind which a vote can wait, and the file `probe-0`.
