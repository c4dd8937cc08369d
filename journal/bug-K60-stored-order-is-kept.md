# K60: history that is stored out of order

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

A head file [counts as a copy](bug-F408-K301-K255-intact-links-are-no-copy.md) when a recovery declares losses.

**Tests.** `internal/store/older_order_test.go`.

## Fixed: earlier releases, and a start above lost links

Nothing records an earlier release's ordinary catch-up. A start above lost links (`restore_from`, or a declared gap) cuts the chains at heights of different times, and stores all links below the cut first.

**Rule.** The stored order stays. Before a scan of several senders reads a link below `unsortedEnd`, it looks at each other sender's next matching link, and first reads those whose stamp ended before this one's began.
It adds them to the sequences that it skips, which a cursor could already hold for `after=`. The manifest has `unsortedEnd`: the link count at the upgrade, at the start above lost links, or at a fetched link that arrives late.
A next link that is not fetched or is lost stops the read, since it may be the halt.
After a start above lost links, a stream of all senders also waits until the node is live, or has the whole closed epoch.
After an upgrade it waits for the same below `unsortedEnd`.

**Without a quorum** the node cannot tell these two runs apart:

1. X publishes a halt, and then Y a correction. The earlier release fetches the correction first, and is stopped before it stores the halt.
2. X publishes nothing, and Y the same bulletin. The earlier release fetches it, and is stopped.

At first the node served its disk in both, which put the correction before its halt. But a node without a quorum may delay, so the stream now waits for the first catch-up.
**That costs** the first nodes of an upgrade from three phases their streams of all senders' older bulletins, until a quorum has followed. Streams of one sender, records, proofs, and searches and exports with `allow_stale` still read the disk.
`TestStreamWaitsForTheCatchUpAfterAnUpgrade` required that such a stream is served without a quorum, and now requires that it waits.
`TestPreviousEpochsAreServedWithoutPeers` now resumes each saved cursor for each sender, and `TestGroupContinuesFromPreviousEpochs` still does so for all.

| Option | Why not |
| --- | --- |
| Sort in a migration | It refuses every cursor, and rewrites each archive file. |
| A permutation file, built in the background | It needs a second cursor format, a 503 until it is built, its own repair, and an inverse for every search by index. |
| A cursor that names one link of a total order by stamp | A sender's stamps need not ascend, so a binary search for the other senders' positions could skip or repeat a link. |
| Merge all links by stamp | Every cursor would list every sender, in an ordered store too. |
| Look ahead in every store | Each round of a live stream would cost one index scan for each sender. |

**Wrong guess.** A merge at read time seemed to need a position for each sender in every cursor. Only a sender that is ahead of the stored position needs one: the longest cursor below had 55 characters.

**Bound.** A late link waits for its sender's previous one, whose stamp can end later by less than its width. The merge of fetched links has the same bound.

**Measured.** Four processes of the third release, then an upgrade. The table counts the records of a full stream that follow one whose interval began after their own had ended. Cursors of both releases gave each remaining record once.

| How the node got its history | Records | Third release | Now |
| --- | --- | --- | --- |
| Start from a checkpoint | 222,002 | 525 | 0 |
| Catch-up after a crash, three runs | 20,002 | 20,001, 20,001, 11,681 | 0 |

**Cost.** `BenchmarkHistory`, 61 senders, one run each on a loaded machine, without and with all links below `unsortedEnd`: a full stream takes 0.9 and 1.4 s, a page of an open range 1.0 and 1.4 ms, and a search of 10 ms 1.1 and 11.7 ms.
Links above `unsortedEnd`, and reads of one sender, cost nothing more.

**Tests.** `internal/store/late_links_test.go`, `TestHistoryBelowStoredAnchorsIsInOrder`.
