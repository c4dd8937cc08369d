# F531: every ballot of a recovery wrote the abandoned locks again

**Found by** the combined scenario, seeds 447 with 7 nodes and 461 with 4, on a machine whose syncs took about 80 ms.

**How it showed.** A restored group stayed at `epoch_closing` for about a minute. Each node logged the same two files of `unretained/` up to 21 times.

**Cause.** Since the fix of F402, a voter stores the locks that a recovery gives up before its prepare vote. It did so in every ballot, with two syncs for each sender, so a ballot that was too short for those syncs was followed by another one.

**Fix.** The node remembers the chains that it has stored, and only the first ballot waits for them. One file for all senders would save syncs, but still delay every ballot.

**Cost.** One digest in memory for each chain. The slow recovery depends on the disk, and did not repeat without the fix once the machine was faster, so the gain is not measured.

**Test.** `TestLaterBallotDoesNotWriteAbandonedLocksAgain`.
