# F525: the files of a member's own links are adopted as the delivery order

**Found by** a model-run check. A member that had run with `fetch_history = false` later served its corrections before the halts that they follow.

**Cause.** The files in `*-older-own/` have one sender and start at ordinal 0, so they fitted an empty store, which took their order.

**Fix.** The adoption skips them. The import still reads them, since they may be the only copy, and marks its links as unsorted.

**Cost.** Outside a restore, the node fetches those links from its peers.

**Test.** `TestFilesOfAnOwnStoreAreImportedAndNotAdopted`.
