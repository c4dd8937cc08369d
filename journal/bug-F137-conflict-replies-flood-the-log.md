# F137: one member could flood the log with conflicts

**Found by** the [audit of what faulty members control](liar-audit.md), by reading.

**How it showed.** A peer that alternates between an empty reply and one that contradicts every sender caused `n` warnings for every second reply, without end.

**Fix.** A node logs each pair of peer and sender once for each epoch and start. The status still has the present claims.

**Test.** `TestAlternatingRepliesAreReportedOnce` in `conflict`.

**Cost.** A conflict that ends and returns is not logged again.
