# F291: no error for the lost bulletins of a silent sender

**Found by** a model-run tester, by reading.

**How it showed.** Four processes lost sequences 2 and 3 of node-1, which then published nothing. `subscribe --after node-1:1` printed another sender's record of the next epoch, and ran for 10 s without a notice.

**Cause.** The client detected a gap only at the sender's next record. A silent or removed sender has none.

**Fix.** The progress lines of a stream without a topic have `lost`, each sender's last lost sequence in the earlier epochs. The client returns `ErrSequenceGap` if its own is lower.
It first reconnects once, since the bulletins may have returned while the line was buffered. Ending such streams at the node, as with a topic, would stop the readers that accept gaps.

**Sibling.** A `ReadEvent` after `ErrSequenceGap` continued with the next line, and moved the cursor past the refused record. An error now closes the connection, so the next call resumes at the position.

**Tests.** `TestSubscriberReportsLostBulletinsOfASilentSender` in `internal/api`, and `TestReadAfterAGapDoesNotPassTheRefusedRecord` in `client`.

**Cost.** After a loss, each such progress line has one item for each affected sender. Earlier clients ignore it.
