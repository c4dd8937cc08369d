# F189: subscribers that resume together at a node that started from a checkpoint exit

**Found by** a model-run tester of the K9 fix. With a round trip of 80 ms, half of 40 subscribers got 503 and exited with 1.

**Cause.** Each resume repeated the search for the skipped records, one fetch at a time, and lost its progress after 5 s.

**Fix.** All resumes share one search for each sender, which keeps its progress and its record. The size of a reply grows with the number of open searches, since the smallest holds few certificates of 61 members, or one segment of an archive file.
A stream whose record has not arrived sends progress lines with `live` false, as for any record that the node lacks, so no timeout bounds the search.

A sibling: a fetch whose context had ended could take the backfiller's turn and never return it, which stopped all later fetches of that node. Resumes that time out made this likely.

**Options.** Streaming without the comparison while no peer answers would bring K9 back. Fetching all such records at each start costs up to one batch for each sender, and still needs the peers.

**Tests.** `TestPeersSupplyASkippedRecord` and `TestCanceledFetchReturnsItsTurn` in `node`. `TestPositionOfALostHistoryIsRefusedBeforeACheckpoint` in `api` expected the 503, and now expects no record before the comparison, and the refusal after it.

**Cost.** Up to one reply in memory for each sender. The first such resume after a start waits for a peer. If none has the record, it waits until the subscriber omits the checksums.
