# Evidence of two-phase epochs

## Problem

With two phases the relay builds a link's header, and nobody signs it. Conflicting links can each have an echo certificate. Three rules of the
evidence rested on the opposite: that the sender signs each link, that a certificate of a link's digest is unique, and that one honest holder of
it gets the link delivered.

## Decisions

**Only a confirmation certificate is evidence.** The echo certificate is not in the file. The stamp is in the header, which the confirmation
digest covers, and honest voters confirm only a link whose stamp an echo certificate has checked. At 61 members and 24 entries a block, a proof
shrinks from 25.4 to 13.3 kB (30.5 to 15.9 kB indented). An export of one busy sender hardly changes, 4.66 to 4.53 kB a bulletin, because one block
was already the echo certificate of a link and the confirmation of its predecessor.

**The release time** must be one after which the faulty members have no choice left.

| Option | Result |
| --- | --- |
| The (f+1)-th smallest `latest`, as with three phases | Wrong. It shows one honest lock, which a higher round can outrank. The faulty members can collect the other votes later, or not. |
| The expiry of the confirmed round | True, but always a block lifetime after the interval, and the verifier would need the round. |
| The q-th smallest `latest` | True: the q − f honest voters among those had the link locked, and they block every rival. But one faulty voter can state any time. |
| The lesser of that and the block's expiry | Chosen. No honest member votes after the expiry, so a faulty voter costs at most 3/4 of a block lifetime. |

A bulletin whose confirming block has a round within a quarter of a block lifetime of its stamp therefore stays `before` a cutoff, whatever the
voters state. A later one needs a quorum of truthful votes, or a cutoff after the expiry.

**`released_by` of a checkpoint** keeps its subtraction of a block lifetime. Two phases do not need it, since every honest voter had locked by the
release time. A period can span both protocols, and the earlier bound is true of both.

**A closing's start time** keeps the (f+1)-th smallest `earliest`. That is a lower bound on when the certificate existed, under either protocol.

**Versions.** All evidence of a two-phase epoch has version 3, also in epoch 1 and in archive files, so an earlier verifier gives no verdict where it
would say "invalid". No signature covers the version, so the roster and the content determine it.

**The upgrade's stamp window** is fixed in the roster format. Node keys alone authorize a self-successor, so they must not choose a limit, and a
later change of the default must not invalidate a roster. An epoch with two phases has no successor with three.

## A surprise

The new limit made a decoded roster 8 bytes larger, which moved a list of 32,000 empty predecessors past one more growth step of its slice: 42 MB
for 3 MB of input, above the tested factor of 12. The element limit now uses the exact size of the shortest element.
