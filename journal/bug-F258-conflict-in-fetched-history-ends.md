# F258: a conflict in fetched history ends when a peer loses that link

**Found by** a model-run tester of the fix for F242. A node had fetched part of a discarded branch as its skipped history, and confirmed the conflict. One contradicting peer
then restarted without its `archive_dir`, or with an empty disk. Within 8 s the node was ready, and served discarded bulletins for 20 of 20 sequences.

**Cause.** A reply that could not read the older head was ignored, and the peer's agreement about the head then ended its contradiction.
Siblings: so did a peer that had not reached that height, or had no link at all, whose reply was the same as an agreement. And such peers did not count in rule 4 of F222.

**Fix.** The tracker records whether a contradiction concerns the unproven older links. Only agreement at the older head ends one that does, or one assumed after a restart.
A peer without a link of the sender says so. Rule 4 counts the peers that cannot read the older head, if another contradicts that head.

| Option | Why not |
| --- | --- |
| Retain every contradiction | One about the head would outlast the repair of a peer that fetches no history. |
| Count such a peer as uncompared | Its heights still show that the node is current, so a correct node would lose liveness. |

An older head that the next link extends is proven, and none of this applies to it. [F265](bug-F265-fetched-branch-with-few-witnesses.md) has the case of a single contradiction.

**Tests.** `TestOnlyAgreementEndsTheContradictionOfAnOlderHead` and `TestOneContradictionOfAnOlderHeadIsConfirmedOnlyIfMoreThanFPeersCannotReadIt` fail without the fix.
`TestUnreadableOlderHeadRetainsNoOtherContradiction` guards against false conflicts. On four processes, both of the tester's cases now keep answering 503.

**Cost.** A reply has one claim for each queried sender of which the peer has no link. Earlier builds ignore it. A node with unproven older links
and a damaged `conflicts` file refuses those senders while more than `f` peers lack the links, which exceeds the fault bound.
