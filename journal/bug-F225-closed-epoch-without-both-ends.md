# F225: a member without a backup never becomes ready after a restore

**Closed** by [declared gaps](declared-gaps.md), which replace the mechanisms below.

**Found by** a search for a model-run tester's report that a restored group did not become ready once a member returned with the lost bulletins.
That did not show in 206 random restores of 4 or 7 processes, with several senders and topics, roster changes, and restarts, wipes and kills around the return. One more run showed this bug before the return, and repeated it twice.

**How it showed.** Two backups preceded a closing, and were of nodes that had started from a checkpoint with `fetch_history = false`. The third member had no backup, and the fourth was in `restore_without`.
The third reported `catching_up` until the run ended after 60 s.

**Cause.** An empty store of a closed epoch started either at the closing's heads or at the first link. The restore had lost the former, and the backups had skipped the latter. The peers' heights were above its own, so it recorded no loss either.

**Fix.** If the peers lack the closing's heads, the store starts below the greatest heights that `f+1` of them have stated. An honest peer has delivered those, so a liar cannot name a start that nobody serves.
A failed fetch asks for the statements again.

**Options.**

| Option | Why not |
| --- | --- |
| Fetch from the first link, and skip only if that fails | The fetch succeeds for each peer's own chain, and a store with links cannot start elsewhere. |
| The greatest height that any peer states | A liar could block the start, or supply a later link alone. The other members would then wait for links that this node states and cannot supply. |

**What remains.** If at most `f` backups have the epoch and all have skipped its first links, a member without a backup still waits: `TestEmptyNodeStartsInAClosedEpochThatOnlyOneBackupHas` is expected to fail.

**Test.** `TestEmptyNodeStartsInAClosedEpochThatHasLostBothItsEnds` in `node`.

**Cost.** After such a restore, an empty node skips a long closed epoch as it does any other, where it fetched all of it before it was ready.
