# F470: one search of the archive took 1.1 GB

**Found** by a model-run check. A page of 1,000 small bulletins, each from another segment of an archive file, took the node to 1.1 GB, and crashed it under a memory cap.

**Cause.** Each payload of a decoded segment was a slice of its body of about 1 MiB. A record kept all of that alive, and the page was charged only the payload.
The same held for every other result that comes from a segment: records, proofs, searches in time order, and links for followers and peers.

**Fix.** `ArchiveIndex.ReadSegment`, the only decoder, gives each payload its own memory. Certificates already had theirs. A copy in the store's readers would have needed one for each kind of result.

**Cost.** One copy of the payloads for each decoded segment.

**Test.** `TestDeliveryOfAnArchiveFileRetainsNoOtherPayload`.
