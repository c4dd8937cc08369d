# K60: history that is already stored keeps its order

The third release stored [fetched history in the wrong order](delivery-order.md). A node with `fetch_history = false` still stores its own skipped bulletins alone,
and each sender's last two links above them, so both are misplaced if the setting is turned on later.

**Not fixed.** A cursor is a position in the stored order, so a migration that sorts would refuse every cursor, and rewrite each archive file. Serving new readers another
order than old cursors needs a second set of rows. Discarding the member's own links when the setting changes could delete their last copy.
The order does not spread: a node that fetches from such a peer sorts the links itself.

**Test.** `TestHistoryThatIsFetchedAfterTheOwnLinksIsInOrder` in `internal/store`.
