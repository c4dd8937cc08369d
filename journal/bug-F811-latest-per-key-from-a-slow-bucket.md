# F811: the state of each key could not be read from a bucket

**Found by** a tester, on real processes, in the run of [F810](bug-F810-time-order-from-a-slow-bucket.md).

**How it showed.** The last halts of 1,300 keys were in a bucket with 50 ms for each request. `quorate query --topic halt --latest-per-key` failed after the client's 2 minutes,
whatever the page size. That search is the documented start of a consumer.

**Cause.** The first result is known only once each key's last link is read, and the client's timeout discarded all of that work.

**Fix.** After 20 s the node suspends the scan between two steps, keeps it among the remainders of searches, and returns an empty page. Its token has the snapshot, and a key that precedes all results.
The next request continues the scan. A suspended scan holds no lock or file, and a change of the index restarts it, as between any two steps.
A node that lacks the scan, of any release, computes the result for that token without a deadline, as before. So an eviction or a failover cannot cause endless empty pages.
The search above now returns all 1,300 records in 249 s, on an overloaded host.

| Option | Why not |
| --- | --- |
| End a pass at the current key, and keep only its results | A link with many keys would be read again in each pass, so searches that succeeded would take many times as long. |
| Compute in the background | It would hold a time slice and memory outside the limit on concurrent searches, also for a client that has left. |
| Send white space until the result is known | The status would precede a possible refusal. |

**Cost.** A page can be empty before the last one. All clients and the web page continue until the token is empty, as the API requires.
Each of the four remainders (more since [F880](bug-F880-concurrent-slow-searches-lose-their-scans.md)) can now be a scan, with its table of up to 65,536 keys and its results so far. That memory is not measured.

**What remains.** A later pass, for more than 65,536 results, has no deadline, and nor has the read of links that the index lacks.

**Tests.** Those of F810.
