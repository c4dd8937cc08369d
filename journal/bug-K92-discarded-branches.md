# K92: a discarded branch is fetched, served or exported

A fork needs a broken assumption: an unmarked rollback of a quorum, a restore under an earlier release, or more than `f` faults. Both branches then have valid certificates and checkpoints.

## The rule

A signature shows that a link or checkpoint existed. Only a digest shows that it is on the group's chain.

| Where | Rule | Test |
| --- | --- | --- |
| Anchors, skipped history, closed epochs, and the catch-up of a node that has not been live since its start or its last loss of the quorum | Before it stores a reply, the node asks for each sender's last digest. A trace from a trusted link, or `f+1` peers, can refute it. An unproven link needs `q-1` replies that do not contradict it, which `f` faulty peers cannot prevent. | `TestCatchUpTakesNoDiscardedBranchFromOnePeer` and the four after it, `TestOnlyARefutedBranchIsRemoved`, `TestTimeoutAcceptsNoContradictedLink` |
| Certificates outside a reply, at the same node | A faulty peer can make it lock a discarded branch, and then replay a confirmation. So it ignores a certificate that has expired, or any while it has no time, and fetches those links. A reply with only opening entries is compared if they follow undelivered bulletins. A replay still passes in the 1.5 s (3/4 of `block_lifetime`) before it expires. | `TestCatchUpTakesNoDiscardedBranchFromAReplayedCertificate` and the next one |
| Partly fetched history that is stored already | One contradiction starts a trace from the links above it. This replaces the search of [F265](bug-F265-fetched-branch-with-few-witnesses.md), and reads only ready entries. If neither the trace nor `f+1` peers decide, another certified link at that height makes the node refuse the sender. | `TestMemberServesNoFetchedBranchThatOnlyOnePeerCanContradict` and the next one |
| Exports | The start checkpoint covers a sender's sequences only if the file leads from its digest to that of the end checkpoint, the closing, or the last link before a declared loss. Otherwise they are omissions. The file carries the opening entries between them. | `TestCheckpointOfADiscardedBranchHidesNoBulletin`, `TestExportConnectsItsStartCheckpoint` |

| Option | Why not |
| --- | --- |
| Store only proven links | In an open epoch, one honest member can have the only copy, as the newest backup does. Promise 2 makes the others take it. |
| Refuse after one contradiction | A faulty peer could then withhold that copy from all. |
| Compare only a reply's last link | A branch that is longer than the group's chain has no contradiction there. A binary search finds the last comparable link. |
| Count an unreachable peer as a reply | An empty node that connects to the left-out member first would take its branch. |
| Count a contradiction as one of the `q-1` replies | Of 4 members, the left-out one and a correct one then suffice. The node took the discarded branch whenever the third peer was unreachable, or its reply missed the timeout of 8 s. |
| Ignore expired echo certificates among locks too | A rejoin needs them. Such a lock can get the node's vote, but no quorum: that includes an honest voter of the group's confirmation, which has delivered its link or locked it in a later round. |
| Refuse an export whose start is not connected | An exporter that has skipped those opening entries could give no file at all. |

**Cost.** Each such reply waits for one more round trip. Every peer first read one link of each sender in it, which overloaded a group of 61 ([K180](bug-K180-refusals-during-catch-up.md)).
Now `f+1` peers are asked first, and they read nothing for links that were confirmed while they stayed connected.
A closed epoch with retired keys paid that already. A reply that ends at a trusted link costs no message, and a node that only lags catches up as before: a rollback of a quorum disconnects every node.
A node that has fetched true links also refuses their sender, for as long as a left-out member's certificate contradicts them and nothing proves them.

Measured once each, with 7 nodes and 1,000 bulletins/s on a loaded 32-core machine: the catch-up of `partition.toml` rose from 0.8 s to 1.0 s at the median, and from 1.0 s to 1.6 s at most.
That of `restore.toml` stayed at 3.2 s at most. Holding a reply until the node has a quorum changed neither, and is not built.

## What no rule can do

Each run A is within the assumptions, and a promise fixes what happens in it. Run B has a fork, and gives the node or verifier the same input. An independent review upheld these pairs.

| Run A | Run B | Test of the bound |
| --- | --- | --- |
| A member restarts while it is cut off. Promise 5 makes it serve its disk. | The group was rolled back without it. | `TestLeftOutMemberServesItsDiskWhileItIsCutOff` |
| A member returns to peers that have all skipped its heights. It serves its disk, and is not live. | Their chain is another branch. | `TestLeftOutMemberThatNoPeerCanCompareIsNotLive` |
| An idle period lies between two checkpoints without digests. Its empty export is complete. | The first is of a discarded branch, and its sequence was reused in that period. | `TestCheckpointWithoutDigestsIsTrustedAfterAFork` |

## Wrong guesses

- "One contradiction of fetched history looks the same from a faulty peer." Only after a fork can the peer show a certificate.
- "Only an empty node needs the comparison." Any head below the fork has a successor on both branches.

A node's own head still needs `f+1` contradictions. One certificate proves a fork there too, but a left-out member could then stop every correct node, as in [F248](bug-F248-false-conflict-above-3f-plus-1.md).

A replayed certificate is still accepted until it expires. That is no new case: a restarted member waits one `block_lifetime` before it votes, so no other branch exists by then, and the node is one that had the link before the rollback.
