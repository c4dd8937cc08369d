# K9: a saved position skips bulletins after the group has lost its disks

**Found by** the project's own review ([completeness.md](completeness.md)). A group that loses every disk, or restores backups that all lack its last bulletins, reuses
sequences under the same cluster id. A subscriber's cursor is then refused, the client falls back to its sequences, and once the group has passed those it silently skips the new bulletins below them.

**Cause.** Sequences name no content.

**Fix.** A position keeps 48 bits of the digest of each sender's last record. A stream that resumes sends them in `Quorate-Checksums`, and the node compares them with
its records. A mismatch is 410 `position_invalid`. A node that lacks one of those records yet sends only progress lines until it has it.
A position that began with bare sequences, as `--from now` does, gets its checksums from the first response.

My first version skipped the comparison whenever the request had a cursor. But a cursor also carries the sequences that it has not passed, and stays valid on a backup
from before them. Only the records before a cursor are exempt now.

**Options.**

| Option | Why not |
| --- | --- |
| A random id of the history | A restored group keeps it, and still reuses sequences. |
| One time in the position | A later record of an unaffected sender raises it past the replaced one. |
| Resume one sequence earlier, and compare in the client | The stream would start at the last record of the quietest sender, which can be a year old. |
| A query parameter | A node of the previous release refuses an unknown one. It ignores a header. |

**A record before a node's checkpoint** was not compared at first, because a fetch names a height and the node knows none for a skipped sequence. But a stream that needs no skipped bulletin starts right after the last one,
so only opening entries lie between that record and the first stored link. The node now fetches downward from that link, and accepts only what its predecessor digests name, since a liar could supply the certified link of the lost history.
Until a peer supplies it, the stream [waits](bug-F189-concurrent-resumes-after-a-checkpoint.md). That costs a few fetches, for quiet senders only.
`TestPositionOfALostHistoryIsRefusedBeforeACheckpoint` in `internal/api`, and `TestPeersSupplyASkippedRecord` and `TestSkippedSearchIgnoresTheCertifiedLinkOfAnotherHistory` in `internal/node` show it.

**Tests.** `TestPositionOfALostHistoryIsRefused`, `TestCursorThatHasNotPassedItsSequencesIsComparedToo` and `TestNodeThatIsBehindAPositionComparesItBeforeAnyRecord` in `internal/api`, which fail without the comparison.
`TestCursorOfAnotherHistoryIsInvalid` gave its two nodes different stamps for one bulletin, which is now detected. They now have the same records in another order.

**Cost.** One read for each sender when a stream resumes without a cursor. The previous release's `subscribe` refuses the new cursor file.
