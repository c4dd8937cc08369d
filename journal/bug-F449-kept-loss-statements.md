# F449, F437: liars kept a loss statement, and sealed the group with it

**Found by** a model-run check. One restart during a first start gave the liars an honest loss statement, with which they forced a recovery at any later time (F437).
With 106,000 invented losses, their report became a seal of 8 MiB that no answer to a rejoin could carry, and the group stopped for good (F449).

**Causes.** A node cast echo votes before its superblock said that it had all its votes. A report could have any recovery, although no statement covers one. A statement signs only the epoch.

**Fixes.**

- A disk that lacked votes records the end of the rejoin before the first vote.
- A seal has a recovery only with its prepare certificate. The decoder skips any other, so such a seal on disk is replaced at the next start. The losses of a proposal are counted before they are parsed.
- A statement counts for three block lifetimes after its signer has sent it. Older ones still seal the epoch, but the ballots then decide a self-successor without a floor, by the ordinary rules.

| Expiry | Why not |
| --- | --- |
| A signed expiry in the statement | Liars show it to one member just before it ends. That member is sealed, and the others refuse its report for good. It also changes a message. |
| Seal on `q` statements, and repeat on `f+1` | `f` liars and two honest members keep each other repeating, so the statement never ends. |
| Undo a seal that nobody follows | A member that has prepared must stay sealed, which leaves the same split. |

Whether a statement was in time needs agreement, and the ballots are the only consensus.

**Cost.** One more sync at the start of an empty or restored node. A kept statement still buys the liars one change of epoch, which loses nothing, and voids a successor that is not yet prepared.
Nodes of the previous release still want a recovery then, so that closing waits until a quorum runs one release.

**Tests.** `TestSealHasNoRecoveryThatNoQuorumHasPrepared`, `TestExpiredLossStatementCausesNoRecovery`, `TestKeptLossStatementLeavesNoGap`,
`TestFirstStartVotesOnlyOnceTheDiskRecordsTheRejoin` and `TestNodeThatMayHaveVotedAtAFirstStartIsIntactAfterARestart`.
