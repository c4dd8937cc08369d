# K140: the upgrade can keep the wrong one of two ready entries

**Found by** reasoning about the [upgrade](two-phase-closing.md), and reproduced on real nodes.

**Cause.** The first release delivered on a ready certificate, which one node can hold alone. A faulty sender can sign two ready entries of one height. If that node takes no part
in the closing, the others have two locks without a certificate, and their digests decide. The absent node then holds a link off the closing, and serves none of that chain.
Only the faulty sender's own bulletins are affected. The later releases deliver on a confirmation, so `f+1` honest members hold the certificate.

**Wrong guess: 837759b handled it,** since its closing counted claims. Each of its rejoins merged both branches, and a member claimed only the highest, or else the first. Its nodes were run with seven members,
of which the sender and one more were absent, and changed their roster. Of the five others, two or four held the lock that counted as delivered. The closing had the rival in three of four runs:
always if the rival was longer, and with equal lengths if three members held it.

That release needed a roster change for it. Without one the sender stayed blocked until the absent node returned. The upgrade always closes, so the case is more likely now.

**No rule is both safe and live for `f >= 2`.** Let the sender and `f-1` others be silent, and let at least two of the `2f+1` that answer hold each branch. If the silent ones are faulty, the group must decide.
The same answers arise if the `f-1` are honest and slow, one of them has delivered either branch, and `f-1` holders of the other branch lie.

| Option | Why not |
| --- | --- |
| Wait for all members once two branches are known | Any one member can sign a second ready entry at the upgrade, and stop the group while another is down. |
| Wait only on a directory of format 3 | The same stop, for the groups that it would protect. |
| Keep the branch of the most holders | `f` liars outnumber the one honest holder that a quorum must contain. |
| Yield a lock only once `f+1` members lack it | Not built. It would close the case in which every honest member that runs holds the delivered lock, and only liars show a rival. The proposer would need those counts too. |

**Test.** `TestUpgradeKeepsTheDeliveredOneOfTwoReadyEntries` in `node`.
