# F223: a restored group does not resume if its newest backup has skipped bulletins

**Replaced** by [holes in a chain](holes-in-a-chain.md), which also says what remains. The rest of this entry describes the state before that.

**Found by** a model-run tester. Three members restored old backups, and the fourth a later one from a start at a checkpoint. No backup had the bulletins in between.
No node was ready after 90 s, and `awaiting_backups` told the operators to start a node that was running.

**Cause.** A store that has links can only extend them, so nobody reaches the heads of the fourth member's answer, and the restore guard waits for it.
In a closed epoch, the survey of lost links waits for the same member, whose statement has only its heads.

**Changed.** `awaiting_backups` tells a running member from an absent one, and `catching_up` names the peers whose chains a gap keeps from a comparison. Both refer to
[the procedure](../docs/operations.md#a-backup-with-a-gap). Its first form left the emptied members without part of the later side ([F244](bug-F244-emptied-member-stops-at-a-gap.md)).
Emptying the backups with a gap instead resumed the group too, also with two of them.

**Options,** none of which was built:

| Option | Why not |
| --- | --- |
| Stop waiting for a member that cannot supply the next links | The group would reuse the sequences of confirmed bulletins that a backup still has. |
| Put the gap into the statement about a closed epoch | The others would record the bulletins above it as lost too. Their ids would count as new while one member serves them, as in F120. |
| Let a store with links skip to the newest backup, and keep its own as the older store | That is the procedure without operators, and the fix left to try. It must move a whole store and its archive atomically. No digest ties the two sides, so it could also join two branches. |

**Tests.** `TestGroupContinuesFromANewestBackupWithSkippedLinks` is expected to fail. `TestStatusNamesAGapBetweenRunningMembers` covers the status.
