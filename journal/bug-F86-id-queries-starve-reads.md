# F86: one faulty member's id queries starved all reads

**Found by** an independent model-run test, on unchanged honest processes.

**How it showed.** A member delivered 128 large batches, and then kept asking its peers for their ids. With 4 members and `GOMAXPROCS=2`, the median read of one record rose from 1.6 to 802 ms, and
an export of 0.41 s had not finished after 40 s.

**Cause.** A query held the node's only time slice while it read up to 128 links. Its charge assumed 64 members, so in a smaller group it was less than the time that it took.

**Fix.** A lookup works in steps of one link or a bounded number of index entries, and yields its slice between them. It starts again if the index is replaced. The first 0.5 ms for each id
are charged so that a member can use half of the time, in a group of any size, and the rest as an equal share. Waits for a slice are not charged.

**Test.** `TestIDLookupYieldsItsSlice` in `internal/store`. With the finder's script, adapted to the query's new fields, the read now took 7.9 ms and the export 0.36 s, in one run on a busy machine.

**Cost.** A member whose retries make its peers read many links waits longer for the replies. Searches for checkpoints still hold their slice until they end, and are charged like a fetch. Those for release times [yield it](bug-F134-peer-named-reads-held-the-slice.md).
