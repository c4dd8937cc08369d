# F259: a partly fetched discarded branch is never compared

**Found by** a model-run tester of the fix for F242. A node fetched its first skipped links from a member that a restore had left out, and restarted with `fetch_history = false`.
It stayed ready, reported no conflict, and served discarded bulletins, although two peers had the group's links.

**Cause.** Only a later fetch that met the other branch made the node ask about its older heads, and none followed.

**Fix.** After a start or a change of the roster, the node asks each peer about each older head below the skipped height, until that peer has agreed once.
Those claims are part of the first comparison. If the older store opens later, the node asks from then on. Links fetched afterwards are covered by that fetch, or by the next start.

**Tests.** `TestPartlyFetchedBranchIsComparedWithoutAFetch` in `internal/node`, and `TestOlderHeadIsSelectedUntilThePeerAgrees` in `internal/conflict`.
The tester's script showed the bug before the fix, and `history_conflict` after it.

**Cost.** When a node starts with partly fetched history, each peer reads one old link of each such sender. A peer that lacks the link is asked again in each turn.
