# Pins: evidence that outlasts its keys

## The problem

A closing bounded what an epoch's leaked keys could sign, by its heads and its time. Within those bounds they could sign any checkpoint and any round. So a node on a new disk
could not fetch the synchronization log of such an epoch (K11). It did fetch its checkpoints, so one faulty member with the leaked keys could make an honest node export a falsely complete day.
And a checkpoint had only lengths, so the same keys could replace the bulletins under a genuine one.

## The rule

A quorum's signatures are genuine if they existed before the keys retired, and any hash in the closing proves that, whoever computed it.
Each member keeps a Merkle tree over the checkpoints and rounds that it archives, and the closing has one root, a *pin*, for each member. A checkpoint also has the digests of its heads.

The sizes are calculated, for 61 members and an epoch of a year.

| Option | Why not |
| --- | --- |
| Each checkpoint names its predecessor and some rounds, and the closing pins the last. This was the plan. | Checkpoints have no consensus. If a member signs one successor of a checkpoint, a split vote ends the chain. If it signs several, faulty collectors grow a second valid chain, which honest nodes must either store without bound or lose when a faulty proposer pins it. The path from the pin to a day is up to 525,600 checkpoints. The collector would also choose the rounds, and could omit a firm's readings from every log. |
| Agree on each checkpoint | A consensus each minute, for a property that is needed once an epoch. |
| Each member puts its root into its own chain of links | It needs a third kind of link, and an idle group would write links. The proof would be that chain up to its head. |
| Hash the archive at the seal | 31 GB of rounds, while delivery is paused. |
| Only the proposer's root | A faulty proposer pins nothing. |
| **One incremental tree and one root for each member** | Chosen. A proof has about 22 hashes, the tree and its index take 370 MB, and a closing grows by 2 kB, or 4 kB as JSON. |

Pins need no signatures, and nobody checks another member's. A member prepares new terms only if they have its own pin, so at least `q-f` honest ones are in every closing.
It reads its root from memory, once, so the closing waits for no checkpoint and no disk. A member whose status has not reached the proposer abstains from that ballot.

## What each commitment gives

| Commitment | Against a quorum of keys that leak after the closing |
| --- | --- |
| A pinned round or checkpoint | Its time, readings and lengths are genuine. |
| The digests in a pinned checkpoint | So are the bulletins of an export whose chains reach them. An export therefore continues through the opening entries that follow a sender's last batch. |
| `start` in the first roster | They cannot date a round before the group existed. |

The closing itself has only the old keys' signatures, and the successor's digest cannot cover it. So a verifier reports *pinned* only by a closing in its own roster file.

## Wrong guesses

- **That hashes would replace the checks for postdated checkpoints.** Honest members sign those, under more than `f` wrong sources, and pin them too. Only the omitted links refute one, so that code stays.
- **That `start` could bound checkpoints like the start of a later epoch.** It is one host's clock. If it is ahead, honest evidence would be invalid. It therefore only excludes rounds from a report, and a pin or an earlier closing overrides it.
- **That a signer could read the digests from its store.** The collector chooses the heights, so one request could cause `n` reads of whole batches. A node keeps the heads of the last two block lifetimes in memory.
  That also ties each height to its sequence, which a signer had checked only separately.

## Cost

A checkpoint grows from 3.7 to 5.7 kB at 61 members, and from 60 to 92 kB at 1,000, where a request for signatures grows from 16 to 48 kB. Each archived round takes three more syncs, outside the path of delivery.

What an earlier release archived is in no tree. Once retired keys can forge it, a node on a new disk takes neither its rounds nor, now, its checkpoints, so a proven export there grows to the whole epoch.

## What no rule can do

**Evidence without a pin, under a quorum of leaked keys.** In run A an honest member exports a day while its epoch is open. The file has no pin proof, since no closing exists yet. In run B the group delivers
something else that day, and the leaked keys later sign the file of run A. Each auditor has that file, and a closing whose heads and pins are hashes of inputs that it does not have.
To tell the runs apart it would have to invert them. The file of run A must stay valid, so that of run B does. The same holds for a proof of one bulletin.
So the report says whether a period is pinned, and a new export after the closing is.

## An attempt to refute that

| Attempt | Result |
| --- | --- |
| Compare the file with the closing's heads | That needs every link up to them. The file of run A lacks those, so the forger omits them too. |
| Refuse evidence without a pin once its epoch has closed | That refuses run A, and every stored proof. |
| Erase old keys, or use forward-secure ones | A copy that was taken during the epoch still signs. |
| A time stamp from outside the group | It separates the runs, but is a new trusted party, and existing files have none. |
| For [F122](bug-F122-checkpoint-before-its-epoch.md), refuse a checkpoint before the closing's expiry | The forger dates it after the expiry, and a stall outlasts any such bound. |
| Against the bound: a member that is faulty at the closing pins a false statement, and the leaked keys sign it later | A leaf covers the signatures. |

Both pairs hold, and are now assumptions.
