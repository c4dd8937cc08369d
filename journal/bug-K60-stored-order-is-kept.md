# K60: history that is already stored keeps its order

The third release stored [fetched history in the wrong order](delivery-order.md). A node with `fetch_history = false` also stored its own skipped bulletins first,
and each sender's last two links above them, so both were misplaced once the setting was turned on.

## Fixed: a later `fetch_history = true`

No link gets its ordinal before all earlier ones are known. The member's own links wait in a store of their own, which is later one more source of the merge, and answers for them meanwhile.
It stays, so a cursor from it is still verified, and maps to the same bulletin. Until the merge reaches that bulletin, such a cursor, and a search for the member's own bulletins, get 503.

| Option | Why not |
| --- | --- |
| Discard the own links when the setting changes | They can be the last copy. If all members change it, each needs the others' before it stores its own. |
| Store no head | If no member has a quiet sender's last link, no wiped member can start. Each head is now in a file outside the order. |
| Refuse the change | It is documented, and the alternative, an empty disk, ends every cursor. |

A head file does not count as a copy when a recovery declares losses. If it did, the store would have skipped beyond the gap (F223), and would refuse new ids until it is emptied.

**Tests.** `internal/store/older_order_test.go`.

## Open: earlier releases, and a start above lost links

A cursor is a position in the stored order, so a migration that sorts would refuse every cursor, and rewrite each archive file. A merge at read time needs a position for each sender in every cursor,
and one index scan for each. The status has `history_unsorted` for a store that an earlier release started from a checkpoint. Nothing records an earlier release's ordinary catch-up.

A start above lost links (`restore_from`, or a declared gap) cuts the chains at heights of different times, and serves all links below the cut first. An empty disk repeats that start, so the status does not advise one.
The order does not spread: a node that fetches from such a peer sorts the links itself.

**Test.** `TestHistoryBelowStoredAnchorsIsInOrder`, marked as expected to fail.
