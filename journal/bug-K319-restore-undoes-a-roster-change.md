# K319: a restore undoes a roster change, and did not say so

**Found by** reading, and shown by a model-run check: a removed firm published again, and no node reported anything.

**Cause.** No backup and no `roster_file` had the change. The members then have exactly the files of a group that never made it, so no rule can refuse the removed firm and admit it in that other group.

**Change.** Each start of a recovery's epoch logs the last signed roster with its members, and asks the firms to repeat any later change. `quorate status` has a line for it, and the runbook a step.
The removed firm is still a member until they do.

| Option | Why not |
| --- | --- |
| A problem in the status | Nothing would end it, and monitors would alert forever after each restore. |
| A quorum of identity keys signs each recovery | It is safe if the firms remember, but every restore would wait for 41 offline keys. |

**Tests.** `TestStatusOfARestoredGroupWarnsOfAnUndoneRosterChange`, and `TestRestoreKeepsARosterChangeThatNoMemberHas`, which is expected to fail.

## A change that an archive has seen

A restore adopts the later epoch of an archive file, but the first one appears only when a period ends: after up to an hour, or never in an idle group. Until then, a member's intact archive had only an empty directory of that epoch.
Five real nodes with one archive and the default period showed it: the removed firm published again.

**Fix.** A store of a later epoch writes `ROSTERS`, an export without links, in its first pass of retention. A restore reads it if that directory has no readable file. The removed firm then got 503.

`ROSTERS` is no proof of a rollback of `data_dir`. That check starts at the last store with links, so it would have taken each restart after an idle roster change for a loss of state.

**Cost.** One small file for each epoch and store. A restore now also waits for the address of a member that such a change has added, and for files that its retired keys can sign.

**Test.** `TestRestoreKeepsARosterChangeThatOneArchiveHasRecorded`.

## What no node can tell

In run 1 the members take backups, remove a firm, and lose every `data_dir`. None has an archive or has updated its `roster_file`. In run 2 they take the same backups, change nothing, and lose the same disks.
The remaining members restore the same bytes in both, and the removed firm acts as in run 2. That run must admit it, so run 1 does.

| Other trace | Why it does not decide |
| --- | --- |
| An added member, or a follower | The restored members do not know that it exists, so they cannot wait for it. Its operator can give its rosters to any member as `roster_file`. |
| A signed successor without a closing | It may never have been applied. It also names the restored epoch as its predecessor, and has no sequence floor, so it cannot follow the recovery. |
| An empty `epoch-N-*` directory of an earlier release | It has no roster, and an upgrade or an undone epoch leaves the same. A running node of this release adds `ROSTERS` to its own. |

## A copy outside `data_dir`

The common case needs no lost host: the operators restore `data_dir`, and `/etc/quorate` stays. Five real nodes showed it, and the removed firm published again.

**Fix.** A member copies the adopted rosters to `adopted/` beside its node key, under the digest of the first roster. At a start it adopts the copy as it would a peer's rosters. One such host is enough, and the removed firm then got 503.
The package creates that directory, and the unit may write it.

| Option | Why not |
| --- | --- |
| Rewrite `roster_file` | The service account could then change the operator's file, which may hold a successor. |
| A second `StateDirectory` | It is usually on the disk of `data_dir`, and a node without the unit has none. |
| Merge the copy into the settings | A conflict would refuse the start. A copy that does not continue the node's rosters is ignored instead. |
| Adopt its recoveries and upgrades too | They change no member. A second restore from the same backups could no longer undo a mistaken first one. |

**Cost.** One read of the copy at a start and one for each epoch, and one synced write for each change. As with a current `roster_file`, a restore waits for an added member, which `restore_without` ends,
and for links that retired keys can sign, which `restore_trusted` ends. A node that cannot write there logs a warning, as under the unit of an earlier package.

**Open.** If every earlier member has lost or could not write that directory too, the two runs above remain. The marked test shows that.

**Tests.** `TestRestoreKeepsARemovalThatOneHostHasCopied` and `TestRestoreWithoutEndsTheWaitForAMemberOfACopiedRoster`. The two tests of readers that need an undone addition now remove the copies first.
