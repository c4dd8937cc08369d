# F234: a roster change fenced the publishing process in favor of its idle standby

**Found by** a model-run tester of the operator's tools.

**How it showed.** After about one in three roster changes, the process that had been publishing answered 503 `catching_up`, and its standby was ready.
A sibling, found by reading and shown by a test: after a disk error of the publishing process, both stayed fenced.

**Cause.** Only the engine knew which process owned the stream, and each epoch and each recovery of the disk has a new one. In a new epoch no process was fenced before the first opening entry, so both opened.

**Fix.** A new engine inherits the role. It owns the stream if the last certified incarnation is the one that its process had open. A process that was fenced stays so in the next epoch
while `f+1` peers report both. The connections are new too, so it waits for those reports, for at most three block lifetimes from when it can vote.
The tester's script then passed twice, with ten changes each.

**Options.** Only a timeout tells a late process from one that has ended. Letting the earlier owner supersede the standby needs none, but the standby would be ready in between, and could attract clients.

**Tests.** `TestStandbyStaysFencedInTheNextEpoch` and `TestPublishingProcessIsNotFencedAfterADiskError` in `internal/node`, which fail without the fix, and the two of `internal/broadcast/sender/standby_test.go`.

**Cost.** If the publishing process ends during a roster change, the standby takes over up to three block lifetimes later.
