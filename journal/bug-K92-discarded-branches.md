# K92: a discarded branch is fetched, served or exported

A fork needs a broken assumption: an unmarked rollback of a quorum, a restore under an earlier release, or more than `f` faults. Both branches then have valid certificates and checkpoints.

## The rule

A signature shows that a link or checkpoint existed. Only a digest shows that it is on the group's chain.

| Where | Rule | Test |
| --- | --- | --- |
| Anchors, skipped history, closed epochs, and the catch-up of a node that started empty | Before it stores a reply, the node asks for each sender's last digest. A trace from a trusted link, or `f+1` peers, can refute it. An unproven link needs the replies of `q-1` peers, as a rejoin does. | `TestCatchUpTakesNoDiscardedBranchFromOnePeer` and the two after it, `TestOnlyARefutedBranchIsRemoved` |
| Partly fetched history that is stored already | One contradiction starts a trace from the links above it. This replaces the search of [F265](bug-F265-fetched-branch-with-few-witnesses.md), and reads only ready entries. | `TestMemberServesNoFetchedBranchThatOnlyOnePeerCanContradict` |
| Exports | The start checkpoint covers a sender's sequences only if the file leads from its digest to that of the end checkpoint or the closing. Otherwise they are omissions. The file carries the opening entries between them. | `TestCheckpointOfADiscardedBranchHidesNoBulletin`, `TestExportConnectsItsStartCheckpoint` |

| Option | Why not |
| --- | --- |
| Store only proven links | In an open epoch, one honest member can have the only copy, as the newest backup does. Promise 2 makes the others take it. |
| Refuse after one contradiction | A faulty peer could then withhold that copy from all. |
| Compare only a reply's last link | A branch that is longer than the group's chain has no contradiction there. A binary search finds the last comparable link. |
| Count an unreachable peer as a reply | An empty node that connects to the left-out member first would take its branch. |
| Refuse an export whose start is not connected | An exporter that has skipped those opening entries could give no file at all. |

**Cost,** by calculation. Each such reply waits for one more round trip, in which every peer reads one link of each sender in it: up to 3,660 reads in a group of 61, and a million at 1,000.
A closed epoch with retired keys paid that already. A reply that ends at a trusted link costs no message, and the catch-up of a node that started with links is unchanged.

## What no rule can do

Each run A is within the assumptions, and a promise fixes what happens in it. Run B has a fork, and gives the node or verifier the same input.

| Run A | Run B | Marked test |
| --- | --- | --- |
| A member restarts while it is cut off. Promise 5 makes it serve its disk. | The group was rolled back without it. | `TestMemberThatTheRestoreLeftOutServesNoBranchWhileItIsCutOff` |
| A member returns to peers that have all skipped its heights. It serves its disk, and is not live. | Their chain is another branch. | `TestLeftOutMemberServesNoBranchThatNoPeerCanCompare` |
| A member has fetched true links, a faulty peer contradicts them, and no running peer has the links above. | It has fetched the discarded ones, and the peer is honest. | `TestMemberServesNoFetchedBranchWhileNoPeerHasTheLinksAboveIt` |
| An idle period lies between two checkpoints without digests. Its empty export is complete. | The first is of a discarded branch, and its sequence was reused in that period. | `TestCheckpointWithoutDigestsOfADiscardedBranchHidesNoBulletin` |

In the third pair the inputs are equal only while the node asks for no certificate. The peer's would prove a fork, but not which branch the group has kept.

## Open, and no impossibility

- A node that starts with links, or lags while it runs, takes one peer's certified links above its head. If that head is below the fork and the peer is faulty, it serves the branch until `f+1` peers contradict it.
  The same comparison would prevent that, at its cost for every ordinary fetch.
- An export does not connect the start checkpoint for a sender that has a declared loss in that epoch.
