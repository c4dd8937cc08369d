# F525: the files of a member's own links are adopted as the delivery order

**Found by** a model-run check. A member that had run with `fetch_history = false` later served its corrections before the halts that they follow.

**Cause.** The files in `*-older-own/` have one sender and start at ordinal 0, so they fitted an empty store, which took their order.

**Fix.** The adoption skips them. The import still reads them, since they may be the only copy, and marks its links as unsorted.

**Cost.** Outside a restore, the node fetches those links from its peers.

**Test.** `TestFilesOfAnOwnStoreAreImportedAndNotAdopted`.

## Stores that the fourth release has filled

Such a store kept its order. Its rows show it: the first `k` links are all of its member, and another sender's first batch is late for the last of them.
A binary search finds `k` at each start and after the first catch-up of an open or a closed epoch, and raises `unsortedEnd`, so that reads take the late links first. Cursors stay valid.

| Option | Verdict |
| --- | --- |
| Look for references to an `-own` directory | A repair or a revision replaces them, and the archive may not be mounted. |
| Mark every such prefix, without the test for a late link | A group with one publisher would read its whole history on the slower path. |

**Cost.** A start of a node with an archive reads about `log2(k)` rows, and one index entry for each member.

**Limit.** A node that is upgraded during that catch-up serves its own links first until it is live.

**Test.** `TestStoreThatHasAdoptedOwnFilesIsReadInOrder`.
