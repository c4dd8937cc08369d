# F346: `restore_from` discarded its anchors after a failed fetch

**Found by** a model-run tester. With 13 members, 60 kB bulletins and no damage, none of 11 emptied members was ready after 181 s and 121 s. Before the fix of F328, all were ready after 33 s and 47 s.

**Cause.** That fix began a new anchor search after each failed fetch. Only the named member has the links, and a fetch asks 10 random peers, so many fetches in a row had to reach it.

**Fix.** The search keeps its anchors, and takes the new answer only for the senders without one.

**Measured** with the tester's script, one run each on a shared machine: ready after 75 s with the fix, and after 86 s without. That run did not reproduce the stall.

**Test.** `TestRestoreFromKeepsItsAnchorsAfterAFailedFetch`.

**Cost.** None known. Fetches still ask random peers, so the start is slower in larger groups.
