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

**Not covered.** A record before a node's checkpoint is not compared, unless the stream waits for that history anyway. Refusing would end failover to such a node.
A peer's copy cannot be fetched either, since a fetch names a height, and the node knows none for a skipped sequence.
`TestPositionOfALostHistoryIsRefusedBeforeACheckpoint` in `internal/api` shows the skipped bulletin, and is expected to fail.

**Tests.** `TestPositionOfALostHistoryIsRefused`, `TestCursorThatHasNotPassedItsSequencesIsComparedToo` and `TestNodeThatIsBehindAPositionComparesItBeforeAnyRecord` in `internal/api`, which fail without the comparison.
`TestCursorOfAnotherHistoryIsInvalid` gave its two nodes different stamps for one bulletin, which is now detected. They now have the same records in another order.

**Cost.** One read for each sender when a stream resumes without a cursor. The previous release's `subscribe` refuses the new cursor file.
