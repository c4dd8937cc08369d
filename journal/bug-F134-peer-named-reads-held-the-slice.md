# F134: conflict and release queries held the time slice of all reads

**Found by** the [audit of what faulty members control](liar-audit.md). The release queries were a known remainder of [F86](bug-F86-id-queries-starve-reads.md).

**How it showed.** No other task got a slice during either query. A conflict query can name an old link of every sender, and each read went on to the next certificate, up to a window of 2 MiB away.
A *reply* could name the same links, and the node then read them outside of all slices and budgets.

**Cause.** Both used reads that were made for a fetch.

**Fix.** `store.LinkReader` reads one link for each step of the caller's task. Both queries use it, and a conflict reply is compared in a task of its own.
A read that a shutdown interrupts looks like an unreadable link, so the node then neither replies nor stores its conflicts.

**Tests.** `TestReleaseQueryYieldsItsSlice` in `store`, and `TestConflictQueryYieldsItsSlice` in `node`.

**Cost.** On a node that is busy with reads, these replies take longer.
