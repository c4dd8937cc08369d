# F472: the export of a quiet sender from a bucket always failed

**Found** by a model-run check: 560 links, each in another segment, and 50 ms for each request. The client gave up after 30 s without a byte.

**Cause.** A segment of an export ended only at 1 MiB, and the response held back 64 KiB. Each link cost a listing, the file's index and the segment.

**Fix.** A download flushes after 5 s, and the export then ends its segment at the last point that separates no link from its certificate. The flush releases the time slice, like a write.
A cached segment carries its file's index unless another file overlaps that one, so the next segments of the file need no listing. After any failure both are read again.
A page in delivery order ends after 20 s once it has a record. The export above takes 86 s, with about two requests for each link.

**Not changed.** A page in time order must read its candidates before it has any result, so 1,000 results from different segments of a slow bucket can still outlast a client's 2 minutes. A smaller `limit` avoided that, until [F810](bug-F810-time-order-from-a-slow-bucket.md) fixed it.

**Tests.** `TestExportOfAQuietSenderFromASlowArchiveDoesNotStall`, `TestSegmentsOfOneFileShareItsListing`, `TestPagesOfASlowArchiveEndInTime`.
