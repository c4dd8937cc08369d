# F757: a node with a stalled disk took publishes

**Found by** a tester, in the control run of [F756](bug-F756-scratch-write-blocks-on-a-stalled-disk.md). Release 97a26c95 does the same.

**How it showed.** With its file system frozen for 20 s, a node let each publish wait out its timeout and answered 504 `outcome_unknown`. The runbook says that it refuses them.

**Cause.** [F34's fix](bug-F34-stalled-disk-counted-as-serving.md) changed the status. The publisher knew only failed writes.

**Fix.** A publish gets 503 `storage_unavailable` while a write has been pending for two block lifetimes.

**Options.** The status's threshold of 3/4 of a lifetime, which also counts the last write, would refuse publishes that a slow disk only delays.

**Test.** `TestMemberWithStalledDiskRefusesPublishesUntilItsDiskReturns` in `node`.

**Limit.** Publishes in the first 4 to 6 s of a stall still wait.
