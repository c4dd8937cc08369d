# F274: a damaged row keeps the older links on a full disk

**Found** by a model's reading of the code, as a remainder of [F235](bug-F235-unsupplied-young-link-keeps-a-disk-full.md).

**How it showed.** On 4 processes, a node restarted with retention on a full ext4 file system. One link was damaged at all members, and its row at that node. The 70% of the links
before it stayed for the 40 s of the run. With the fix, 22 MiB were free after 4 s.

**Cause.** The rebuild of the row needs space, and so does the repair of a link whose row is lost, even if a peer has it. The split of a cut needed the rows of all later links, for their
lowest offset and for the shared records to which they refer. A damaged row also hid the up to 255 that were read with it.

**Fix.** On a full disk with a damaged index, the node copies the periods before the damage, and splits the cut at the end of the last old link that a scan of the records finds.
It keeps all certificates and opening digests, since the stamp and the sender of the link are unknown, and frees the blocks between them. After the rebuild it frees the rest.

**Test.** `TestRetentionFreesAFullDiskBeforeADamagedRow` in `internal/store`. It also makes the damaged record readable again, and requires the link without a peer.

**Cost.** Two more reads of the old records, during which no recovery starts. A store that can write reads the rows of its first cut each second while a lost one prevents a split.

**Open.** The disk stays full if the row belongs to the oldest local period or to a copied link of the first cut, or if the old links are so small that each block has a certificate. The operator must free space for the rebuild.
`TestRetentionFreesAFullDiskWithADamagedRowInItsOldestPeriod` shows it. The scan cannot replace the row there: a record can be left from a discarded delivery order, so only the row
shows that a file has the delivered link. A complete fix needs a rebuild in memory, which was not attempted.

**Second fix.** On a full disk, the node derives each damaged row in memory from its record, if the index lists that link at the same ordinal. That excludes a record of a discarded order.
Writing the row in place was tried first, and needs space on a copy-on-write file system. The test above now passes. A link that has lost its record or index entry too still keeps the disk full.

**Third fix.** If the record is damaged too, the index still names the link's sender and height. When that row blocks the retention, the node fetches the link, requires its digest
in its own head or next link, and derives the row from it. The link then counts as one whose record alone is damaged, which the copy takes from a peer already.
Its offset is unknown, so the row has one just after the previous link's. The start of the segment was rejected, since it would prevent each split before that link.

On 4 processes with a full tmpfs, the node had no free byte after 50 s before, and now frees 53 MiB and is ready after 3 s.
The tests are `TestRetentionFreesAFullDiskWithADamagedRowAndRecordThatAPeerHas` and `TestRetentionTakesNoRowFromAPeersRivalLink`.

**Still open.** No peer has the link, or its index entry or its sender's next link is damaged too, or a rebuild has marked the row as lost before the disk became full.
The marked test has no peer. It needs the removal of later periods before an earlier one, which the manifest's single count of removed links cannot express.
