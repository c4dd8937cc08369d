# K307: a verified subscription missed an unmarked rollback

**Found by** reading, and shown by a model-run check: from `--after`, it skipped two new bulletins where an unverified subscription reported `position_invalid`.

**Cause.** It learned a sender's checksum only from that sender's next record.

**Fix.** It fetches the link at each sequence of the position, verifies it, and adds the record's checksum. A node's own word for the checksum would let a faulty
node end the subscription later. Every node may have skipped such a link, so after as many failed fetches as there are nodes, it continues without, until its next run.

**Cost.** A start without checksums reads one batch of each selected sender, as one with checksums does.

**Test.** `TestVerifiedFeedAddsOmittedChecksums`.
