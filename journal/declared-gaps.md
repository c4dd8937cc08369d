# Loss is declared once, in the roster

**Problem.** Each node decided by itself that bulletins were lost: a survey of all peers for the end of a closed epoch, and the replies of all peers for each id lookup.
No auditor could check that decision, a silent member blocked it (F138, F303), and it could be undone when a later backup appeared (F120).
Cursors therefore counted lost bulletins, streams rechecked that count after each read, and an export could not span a loss (F149).

**Rule.** A recovery's roster declares every loss, and the declaration is final. No node serves a sequence in a gap, even one that it has on disk.

## Where the declaration is

| Option | Result |
| --- | --- |
| In the roster's digest (chosen) | The closing already signs that digest, and every proof, export and archive file already carries the rosters. No new signed type, message or file. |
| In the closing | The floor must be in the digest anyway. Two closings of one successor could then differ in their losses. |
| A record of its own | It needs its own agreement, storage and place in three file formats. |

The closing's heads and the floor declare each sender's tail. `losses` declares the rest: the tail of an earlier epoch, and links that all members had skipped.
A roster has version 2 only if it has an optional term, and each term has a tag. So ordinary successors keep version 1, and a later term changes no existing digest.

## What a reader gets

| Option | Result |
| --- | --- |
| 410 for whatever may select a lost bulletin, as before | Every sender now has a gap after every recovery, so each search without a time bound and each replay of a topic would be refused for good. |
| 200 only with a new parameter | The same for every existing program. |
| 200 with `lost` and `may_be_partial` (chosen) | A program that reads neither field passes the gap. The Go client and the commands cannot: they return an error or print a notice. |

An outcome has no partial form, so it keeps its 410. A stream writes the line with `lost` before any record that follows the gap, so a cursor needs no state about gaps.

## Wrong guesses

- *A member that joins later can start at sequence 1.* The restore may have undone an epoch in which it had published. It starts above the floor. Reporting that gap as a loss would stop
  every subscriber at each later addition of a member, so it travels in `passed`.
- *A checkpoint beyond a recovery's heads must be invalid (F176).* That would invalidate honest exports from before the restore. It is harmless: later bulletins are above the floor, so a period that starts there omits none of them.
- *Evidence of an undone recovery can be verified under its own rosters like any other.* No closing bounds its last epoch, so retired keys could sign a complete, empty period of any date. It now proves no completeness.
  Only a recovery in the run of self-successors at the point of departure counts, or else each recovery would revive all keys that were retired before it.
- *The checksums of a stream position can go, since no sequence is reused.* An unmarked rollback of a quorum still reuses them (F3), and nothing else tells a subscriber. They stay, with the pending cursor.

## What it costs

- A backup that appears after the recovery no longer returns its bulletins to the history. Its proofs stay valid.
- Bulletins that all members lose one after another are declared only by a recovery, which the operators must start. Until then that sender's publishes with a new id get 503.
- A store holds one range of skipped links for each sender. One that ends below a declared range, or has skipped beyond it, cannot fetch the links above it until its operator empties it (F223).
