# F813: a search without a match can outlast the client's timeout

**Found by** a tester, on real processes, in 2 of 2 attempts. It is open.

**How it showed.** Each of 1,300 batches had a halt, and a price with the key XYZ. They were in different segments of a bucket with 50 ms for each request.
`quorate query --topic halt --key XYZ` matches none, and failed after the client's 2 minutes. With 300 batches it took 47 s, or 1 s without the delay.

**Cause.** The index selects links, so a link that has the topic and the key in different bulletins must be read. A page ends after 20 s only once it has a record, since its token is that record's position.
A narrower range of times needs fewer reads.

**Direction.** Return an empty page with the scan's position, as [F811](bug-F811-latest-per-key-from-a-slow-bucket.md) does. That was not tried: `/v1/outcome` and the lookup of an id take an empty page for an absence,
so each caller of `Query` needs a review first. Time order has no position for it, and would need a suspended scan.

**Test.** `TestSlowSearchWithoutAMatchEndsWithinTheTimeoutOfClients` is marked.
