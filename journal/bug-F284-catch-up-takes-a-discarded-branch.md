# F284: a catch-up takes a discarded branch from one peer

**Closed** by [K92](bug-K92-discarded-branches.md), which builds the third option. **Found by** a model-run tester. After a restore that left one member out, another started with an empty disk. If its catch-up asked that member first,
it served discarded records for about 0.6 s. It then reported `history_conflict`, and its operator had to empty it again. A faulty member that has kept those links can do the same.

**Cause.** A catch-up delivers any certified chain that extends the node's head, since within the fault bound only one exists. A restore that loses links leaves two.
Package tests show the same for the first links of a start from a checkpoint, which names no digests, and for a closed epoch below its closing's heads.
In both, the checkpoint or closing is the restored group's own, and the node later confirms the conflict. Neither was run as separate processes, and no fix was tried for them.
The fetch of skipped history also stores a branch that ends below the skipped height, with the same result.

| Option | Why not |
| --- | --- |
| At an empty start, reads wait for a comparison of the first fetched heads | A prototype gave no wrong read in the tester's script, whose fork is in the first reply, but 6 of 15 starts still ended in `history_conflict`. It covers neither a later reply nor a start from a backup. |
| Reads wait until the whole catch-up is compared | A node would no longer serve its disk while it is behind or lacks a quorum, and would still store the branch. |
| Store a reply only once `f` other peers agree with its last links | Not built. It adds a round trip, and reads of old links at `2f` peers, to each reply. It needs an exception for links that one peer alone has, as the newest backup does. |
| Prefer the peer with the highest heights | A discarded branch can be longer, and a faulty peer can claim any height. |

A full fix needs a change of the protocol, so that a node learns the group's digests before it fetches. The runbook's empty `data_dir` for a member in `restore_without` prevents the bug unless a member is faulty.

**Tests.** `TestCatchUpTakesNoDiscardedBranchFromOnePeer`, `TestStartFromACheckpointTakesNoDiscardedBranchFromOnePeer` and `TestClosedEpochTakesNoDiscardedBranchFromOnePeer` in `internal/node`.
