# K306: a rebuild put corrections before their halts

**Found** by reading, and shown by a model-run check. A node that had lost its archive, rows and index listed all bulletins of one sender before those of another, for good.

**Cause.** The rebuild must give each lost link an ordinal before any peer has supplied it, and so guesses the order across senders.

**Fix.** Before it writes a guess, the rebuild durably raises `unsortedEnd` above it. Reads then [order those links by stamp](bug-K60-stored-order-is-kept.md), and wait for a lost one that may be the halt.
To renumber the links after the repair would need a second rebuild, and would refuse all cursors again.

**Cost.** Reads of several senders below the last guess pay for the merge, as after an upgrade. An order that an earlier release has guessed stays, since nothing records it.

**Test.** `TestLinksWhoseOrderARebuildHasGuessedAreReadInOrder`. The store's oracle required the guessed order. It now requires the merged one. A link that is not indexed again takes part in the merge for every term.
While there is one, a filter with a term may get any order in which each halt precedes its correction, and only a late link passes an earlier one.
