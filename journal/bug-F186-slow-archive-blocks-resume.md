# F186: a subscriber could not resume while `archive_dir` was slow

**Found by** a model-run tester of the clients, by reading. I showed it on real processes, with each `openat` of an archive file delayed by 3 s.

**How it showed.** `subscribe --cursor-file` failed with "the node did not answer within 10s". With more quiet senders than the 8 cached segments, each attempt repeats the same reads.

**Cause.** Before it answers, a node reads the last consumed record of each sender, to compare its checksum. The client's 10 s covered the sum of these reads, so at 61 members 170 ms for each is enough.

**Fix.** Between the reads, the node sends `100 Continue` if 2 s have passed, and the Go client restarts a stream's timeout at each. Only a request with `Quorate-Checksums` has these reads.

**Options.**

- Start the response, and compare behind progress lines. Their cursor would let the next connection bypass the comparison, and a mismatch could no longer be a status.
- Wait 2 minutes for a stream, as for a search. A hung node would be noticed that much later.
- Status 102. Python's `http.client` takes it for the final response.

**Test.** `TestStreamResumesFromAPositionOnASlowDisk` in `internal/api`.

**Cost.** A proxy must forward the interim responses for them to help. One record that alone takes over 8 s to read can still cause the timeout.
