# F186: a subscriber could not resume while `archive_dir` was slow

**Found by** a model-run tester of the clients, by reading. I showed it on real processes, with each `openat` of an archive file delayed by 3 s.

**How it showed.** `subscribe --cursor-file` failed with "the node did not answer within 10s". With more quiet senders than the 8 cached segments, each attempt repeats the same reads.

**Cause.** Before it answers, a node reads the last consumed record of each sender, to compare its checksum. The client's 10 s covered the sum of these reads, so at 61 members 170 ms for each is enough.

**Fix.** After 2 s of reads the node starts the response, and compares the rest behind progress lines. Their cursor holds the pending comparisons, so the next connection neither bypasses nor repeats one, and a mismatch is its status.

**Options.**

- Send `100 Continue` between the reads. This was the first fix. nginx 1.22 takes it for the final response, and the stream stalls.
- Send it only on request. A proxy forwards any header that all three clients can set.
- Wait 2 minutes for a stream, as for a search. A hung node would be noticed that much later.
- Status 102. Python's `http.client` takes it for the final response.

**Test.** `TestStreamResumesFromAPositionOnASlowDisk` in `internal/api`.

**Cost.** On such a disk the response can lack checksums that the request omitted, until the next connection or the sender's next record. One record that alone takes over 8 s to read can still cause the timeout.
