# F239: the fetch of skipped history hides a discarded branch

**Found by** a model-run tester of the [F222 fix](bug-F222-skipped-link-counts-as-agreement.md). A member that a restore had left out was still fetching its skipped history. It stayed ready,
served a discarded bulletin, and omitted a confirmed one from 5 to 8 of 20 complete searches.

**Cause.** The group's new branch continued the links that the member had fetched so far, so it stored that branch as its skipped history. The comparison read those links, and found agreement.
But they are fetched in ascending order, and only the last one proves that they lead to the member's head.

**Fix.** The rule that a head stamped after the node's own contradicts it now holds at every skipped height, whether or not the node can read a link there. It still takes `f+1` peers.
The fetch also refuses a last skipped link that its successor does not extend.

| Option | Why not |
| --- | --- |
| The stamp rule at all heights | Above the skipped links the digest decides exactly, and stamps can be wrong after more than `f` time faults. |
| The fetch refuses links by their stamps | One link from such a time would stop it for good. |

**Test.** `TestLeftOutMemberThatHasFetchedTheNewBranchFindsTheConflict` in `internal/node`. The tester's script showed the bug before the fix, and `history_conflict` in 10 of 10 attempts after it.

**Cost.** A read of the node's own head for each claim at a skipped height.
