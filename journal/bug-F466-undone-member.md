# F466: readers stopped at a restore that undid the addition of a member

**Found by** a model-run check, on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A position that named the member got 400 at every node. | `after` refused an unknown sender. | It accepts one up to the sequence floor, and the stream reports that sender's loss with the recovery's other gaps. So does a verified subscription. |
| A running verified subscription retried without end, and so did a follower. | A rollback needed a quorum of the undone roster, 4 of 5, and the restored group signs with 3. | A reader also accepts a fresh attestation by `n-q+f+1` of the undone roster's keys. Each quorum of that roster then shares an honest member with the signers. |

With fewer keys, as after the addition of two members to four, the subscription ends with an error that names the cause, and a follower logs it. The signers could be `f` liars and members that are cut off
from a running group, so no reader can decide that case. A start with the group's roster, and for a follower an empty `data_dir`, continues.

| Option | Why not |
| --- | --- |
| Judge the rival against the roster that the user gave | A running reader would forget which keys it has seen retired. |
| Lower the threshold of `FindRollbackFloor` | Members use it too, without a fresh attestation. |

**Tests.** `TestPositionMayNameAMemberWhoseAdditionARestoreHasUndone`, `TestRunningReadersCrossARestoreThatUndoesTheAdditionOfAMember`,
`TestVerifiedFeedEndsAtARollbackThatTooFewKeysProve`, `TestRollbackNeedsAnHonestSignerOfEachQuorumOfTheUndoneRoster`.
