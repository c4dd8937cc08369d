# F305: provisional readings turn a refusal into wrong time

**Found by** a model-run tester, as a regression of F287's fix. **Fixed** by undoing that fix.

**How it showed.** One member of four always signed readings 30 ms ahead. Another source jumped by 30 ms, and its node detected that. With one correct reading of 40 ms, from its source or the opener's delay,
honest nodes served time 29 ms off. Without a liar, one node was down and three sources jumped, two of which claimed 20 ms: time was 9 ms off, and a stamp 6 ms. All three cases were refused before 2d53dc3.

**Cause.** A witness only had to overlap the suspect source. One that also overlaps the reference is no evidence for either, and a constant liar is a witness too.
The argument that a round tolerates `f` wrong provisional readings holds only if no other reading is wrong. The wrong round then contradicted the reference, so the node blamed its counter and dropped its latch.

**Fix.** A suspect source gives no counted reading. Requiring witnesses that miss the reference would not keep F287's fix, because its readings overlap both.
F286's rule stays: each of its `f+1` witnesses must miss the reference by more than twice its own width, so a wide reading is none of them. `f+1` faulty witnesses and the node's own source together can still defeat it, by reasoning.

**Tests.** `TestWideWitnessesAdmitNoJumpedSource` and `TestFaultyWitnessAndWideWitnessAdmitNoJumpedSource` got wrong time before.

**Cost.** The refusals [F287](bug-F287-small-counter-error-keeps-source-suspect.md) and [F288](bug-F288-wide-readings-show-no-repair.md) are open again.
