# F545, F546: a restore waited, and named no step that ends it

**Found by** a model-run check of the fixes of [F402](bug-F402-recovery-delivers-an-outranked-lock.md) and F414, on real processes.

- **F545.** A restore with two nodes of `97a26c95` and two later ones stayed at `epoch_closing` if a backup had a lock. It is a regression.
- **F546.** One faulty member stopped a restore, and no log named it. Its status said that it still searched, had an invalid lowest ticket, or claimed the lost links to one member.
  If it claimed them to all, the recovery declared no loss, and every node stayed at `catching_up`.

**Causes.** The earlier release prepares only heads that cover its locks, and the later one only delivered heads. The blockers were read from one status in each ballot,
before the tickets are checked, and covered only absent members and claims above a lock.

**Fix.** A voter records every status of a ballot. It names each peer that was absent or still searched in any of them, and those that claim links which it lacks, unless more than `f` do.
It names the latter after the decision too. A lasting recovery without such a peer, which gives up a lock or a prepared closing, asks for this release at all members.

| Option | Why not |
| --- | --- |
| Deliver the locks beside an earlier release | That is F402, and a liar could claim to run that release. |
| Send no locks to earlier releases | Their own backups have locks too. |
| End a faulty member's claim by a timeout | It would declare a slow member's bulletins lost (K250). |

**What remains.** With locks in the backups, a restore needs a quorum on one release. If that is the earlier one, F402 applies.
`epoch_closing` asks for that upgrade, or names the blockers with their `restore_without`. It can name an honest member with a slow search or the only copy, so the runbook says to ask its operator first.

**Cost.** One pass over the missing ranges for each status of a recovery. No message or voting rule has changed.

**Tests.** `TestMemberThatBlocksARecoveryIsNamed`, `TestMemberThatKeepsALossUndeclaredIsNamed` and `TestRecoveryThatGivesUpALockReportsAnotherRelease`.

**Marked test.** `TestRecoveryWithLocksEndsInAGroupOfTwoReleases` shows that the recovery does not end, and that it does without locks or with a quorum on this release.
It runs no code of the earlier release, and models its prepare rule by dropping proposals.
