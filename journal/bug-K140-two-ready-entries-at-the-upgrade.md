# K140: the upgrade could keep the wrong one of two ready entries

**Found by** reasoning about the [upgrade](two-phase-closing.md), and reproduced on real nodes.

**Cause.** The first release delivered on a ready certificate, which one node can hold alone. A faulty sender can sign two ready entries of one height. If that node takes no part
in the closing, the others have two locks without a certificate, and their digests decide. The absent node then holds a link off the closing, and serves none of that chain.
Only the faulty sender's own bulletins are affected. The later releases deliver on a confirmation, so `f+1` honest members hold the certificate.

**Wrong guess: 837759b handled it,** since its closing counted claims. Each of its rejoins merged both branches, and a member claimed only the highest, or else the first. Its nodes were run with seven members,
of which the sender and one more were absent, and changed their roster. Of the five others, two or four held the lock that counted as delivered. The closing had the rival in three of four runs:
always if the rival was longer, and with equal lengths if three members held it.

That release needed a roster change for it. Without one the sender stayed blocked until the absent node returned. The upgrade always closes, so the case is more likely now.

**No closing that names a head is both safe and live for `f >= 2`.** Let the sender and `f-1` others be silent, and let at least two of the `2f+1` that answer hold each branch. If the silent ones are faulty, the group must decide.
The same answers arise if the `f-1` are honest and slow, one of them has delivered either branch, and `f-1` holders of the other branch lie.

A second review confirmed these runs, and refuted the conclusion that the wrong answer must stay. The first run needs a fork among the locks of honest members, which nobody can make once they run this release.
A wait in that case alone is a refusal, and no rival that is signed at the upgrade causes it.

**Fix.** Each member signs an inventory of its ready locks of the forked sender. A voter gives up a lock only once it is *refuted*:

- `n-q+f` members other than the sender lack it. At most `n-q` have not voted for a delivered link, and at most `f-1` others lie. The honest members alone refute a lock that at most one of them holds.
- Or all members other than the sender and those in `restore_without` have no certified link that the voter lacks. With `f = 1` the honest members suffice for that.

A member replaces its merged chain only if that is refuted and the rival is not. So the branch of the honest members prevails over any number of rivals, unless it is refuted itself.
The model checks the threshold for 4 to 301 members, and that one more or less fails.

| Option | Why not |
| --- | --- |
| Wait for all members once two branches are known | Any one member can sign a second ready entry at the upgrade, and stop the group while another is down. |
| Wait for `n-f` members other than the sender, and then rank by digest | It is live, but safe only for `f = 1`. |
| Keep the branch of the most holders | `f` liars outnumber the one honest holder that a quorum must contain. |
| Yield a lock once `f+1` members lack it | A delivered link can be missing at `f` honest members, and one liar adds the last. |
| Unsigned denials | Liars deny the honest branch to the proposer alone. It sees both refuted and may choose the rival, and the holders never yield. |
| Keep neither branch, and skip their sequences | It avoids two bulletins for one sequence, but loses a delivered one without an operator's decision. |
| Close without a head for the forked sender | Safe and live for all other senders, and outside the argument above. It needs a closing format, verifiers and a store in which an old epoch's chain stays open. Not built. |

**Cost.** A node does not know which earlier release has run epoch 1, so groups of the second and third release wait too, although they delivered only on confirmations. Later epochs rank by digest.

**Tests.** `TestUpgradeKeepsTheDeliveredOneOfTwoReadyEntries` in `node`, and `ready_forks_test.go` in `epoch` and `model/closing`.
