# F65: a later rebuild invalidated the cursors issued after a guessed order

**Found by** two independent model-run checks, on unchanged processes.

**How it showed.** A node had once lost the rows and records of some links, and repaired them. A later rebuild of one index file made newer cursors invalid.

**Cause.** The first rebuild changed the history hash of its rows, but new links continued from the old hash. The second rebuild computed one chain through all rows.

**Fix.** An intact row keeps its hash, unless this rebuild lacks the order of damaged rows both before and after it. Only then can the set of links before it have changed. After an interrupted
rebuild of that kind, all rows up to its end are computed again. If the last row changes, the next link continues from its new hash.

Computing one chain through the newest rows as well would have needed a pause of commits, and would have invalidated every live subscriber's cursor.

**Test.** `TestCursorsAfterAGuessedOrderSurviveRebuilds` in `internal/store`.

**Cost.** None. Cursors after the last lost link now survive a guess.
