# K291: a stream without checksums times out on a slow disk

**Cause.** The response header `Quorate-Checksums` has the checksums that the request omitted, so the node reads one record for each such sender before it answers.
The clients wait 10 s for a response. That allows 164 ms a read at 61 members, and 10 ms at 1,000. A position from a search, from `--after` or from `--from now` has no checksums.
The Go client's first connection then fails. Later connections and the Python and Java clients retry, and should pass once the page cache has the records. That was not measured.

| Option | Why not |
| --- | --- |
| Interim `100 Continue` responses, as in the third release | nginx 1.22 takes one for the final response. |
| Answer after 2 s without the remaining checksums | The subscriber would miss an unmarked rollback of those records. It was on main, and was reverted. |
| Send the late checksums in `passed` of a progress line | Released clients ignore a sequence that their position has already, so they would lose the same detection. |
| A longer timeout for such a request | Each failover from a paused node would take that long while a checksum is missing, which is permanent for a token with read topics. |

**Fix.** The node keeps the checksums that it has read, so each connection continues the work of the last. The Go client's first connection now retries too, if its position lacks a checksum
and the node that timed out answers a status request within 2 s. A paused node or a wrong address still fails `Subscribe`, at most 2 s later. The stream starts once the reads have ended.

**Test.** `TestStreamStartsWithoutChecksumsOnASlowDisk`, which also requires all checksums and the next record.

A verified subscription has the opposite trade: it asks for no omitted checksum. It would need the last batch of every sender, which a node that started from a checkpoint may lack.
