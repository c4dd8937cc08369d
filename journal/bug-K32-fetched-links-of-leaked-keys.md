# K32: a node serves fetched links that leaked keys have confirmed

**Found by** reading, and confirmed by a test. **Open.**

**Cause.** A node fetches a closed epoch oldest first, and delivers a link once it has a confirmation certificate. One faulty supplier with a quorum of that epoch's keys can forge both.
The closing's digest contradicts the chain only at its end.

| Option | Why not |
| --- | --- |
| Hold links until they reach the digest in a [pinned](pins.md) checkpoint | Those are a minute apart, or 180,000 bulletins at the peak, and a day apart once all disks are replaced. |
| Ask `f+1` peers for each reply's last digest | After a change of hosts, only one honest member need have the links. |
| Fetch from the head downward | This is the fix. It needs a store that fills any interval of a chain. |

**Test.** `TestClosedEpochServesNoLinkThatLeakedKeysConfirm` in `history`, marked as expected to fail.
