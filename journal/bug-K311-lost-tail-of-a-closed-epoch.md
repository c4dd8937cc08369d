# K311: a node on a new disk stays unready without the last link of a closed epoch

**Found by** reading, and shown by a model-run check: one bit of a sender's last bulletin was flipped at all three peers.

**Cause.** A chain passed a hole only to a later link. A start at the end of a long epoch needs each sender's last link too.

**Fix.** Once the node has rejoined and every peer outside `restore_without` has denied the links, the store appends lost rows up to the closing's head. The node is then in its peers' state:
reads stop at the hole, and a copy or a recovery ends it. So nothing is given up. A node that lacks a link for its start fetches the whole epoch instead.
Before the rejoin the chain stays short, since a recovery then declares those links.

The head's incarnation is unknown, and is stored as the largest one, so no check of opening entries passes. Pending requests of that epoch get 503, since the hole may have them.

| Option | Why not |
| --- | --- |
| Count an unfinished epoch as caught up | Streams wait at the first unfinished epoch, so a live node would deliver nothing. |
| Drop links that wait for a proof, and start the hole below them | A repair would then store them without that proof. |

**What remains.** The node still waits if the links directly below the lost ones have only ready certificates. The sender of a lost link gets 503 for new ids at its own node, as at any hole, until a restore declares it.

**Tests.** `TestNodeOnANewDiskCatchesUpWithoutTheLastLinkOfAClosedEpoch` and `TestLostTailIsAHoleUntilItIsRepairedOrDeclared`.

**Marked test.** `TestNodeOnANewDiskCatchesUpWithAnUnconfirmedLinkBelowALostOne` shows what remains, in a three-phase epoch. With a confirmation of that link, the node catches up.
