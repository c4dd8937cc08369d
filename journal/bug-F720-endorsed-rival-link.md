# F720: an endorsement proved a rival link in an epoch with one retired key

**Found by** a tester, on real processes, in 3 of 3 runs. The commit before [endorsements](bug-F599-first-record-waits-for-the-epoch.md) passed, and so did a rival of another round.

**How it showed.** One of four members was faulty, and had another member's stolen key. With both it had a cut-off honest member confirm a rival of one bulletin, with the same height and round.
The group replaced the key. A new follower and a verified subscription, both with the current roster and with an honest second upstream, then delivered the rival. The follower never became ready.

**Cause.** An endorsement names a link by height and stamp, so it rests on one echo certificate for each round. The reader required only that the epoch is not forgeable: fewer than `q` retired keys and faulty members.
But `2q-n` of them can be the whole intersection of two quorums, and then one round has two certificates. With `3f+1` members, one retired key suffices.

By reading, the key may also leak only after its replacement. A faulty relay collects the honest member's echo of the rival at once, and completes the certificate later, while that member is still cut off.

**Fix.** The reader asks for an endorsement only if `RosterFile.HasUniqueEchoes`. That takes the larger `f` of the epoch and of the current roster, since either set of members can have signed. Otherwise it traces.

| Option | Why not |
| --- | --- |
| Require a confirmation from before the closing | A thief can sign before the key is replaced, as in the run above. |
| Require a confirmation without retired voters | Sound, but a frame needs that of each sender's last link, and most certificates have such a voter. |
| Endorse digests | Sound, and the direction for F690. The index has no digests, so each member would read its archive. |

**Cost.** F690 is wider: in most groups, one replaced key, one removed member or a higher `f` returns the earlier epochs to the trace, whose first record waits for a read of the epoch.

**Test.** `TestEndorsementProvesNoLinkIfItsRoundCanHaveTwoEchoCertificates`.

## The argument in the model

A second tester found no further rival. `EchoUniqueness` alone did not carry the argument: it compares the rounds of certificates, not the stamps of links, and its model has at most `f` rollbacks.
Within that bound no rival is confirmed at all, so an endorsement matters only beyond it.

`TestStampIdentifiesACertifiedLinkAfterAnyRollback` states what is needed: no two conflicting links with any echo certificate have one stamp. Up to `2q-n-1` members are Byzantine, and any number of the others lose their locks, without a rejoin.
Each voter can then adopt any certificate, also a hidden one, which includes every backup, closing and recovery. It holds for 4 and 5 members, five trees of up to four links, and all stamps of two rounds. With `-deep` a third round follows, which took 6 CPU minutes.
`TestStampUniquenessNeedsEachPremise` finds F720 with one more key, and a rival without the wait at a start.

These steps are by reading. An opening entry is a link like any other. A closing or a recovery takes no link without a certificate of it or of a descendant. The decoder requires one chain for each sender, also across a hole,
so the last link proves the others. Each start waits in trusted time, whatever its `data_dir` holds.

**What it assumes.** Over `f` machines that revert to a snapshot of their memory do not start, so only their time keeps them from a round in which they have voted. That is the assumption on common freezes.
