# F221: a status with many accused members exceeds the node's memory

**Found by** reading the fix of [F145](bug-F145-equivocation-of-a-later-epoch.md), which caused it. It was measured in a package test, and not on real processes. **Fixed.**

**How it showed.** With `f` accused members, one encoded list of proofs and its values took this much live heap. A node serves 32 such requests at once, and a scrape of the metrics built the values too.

| Members, epoch | JSON | Heap |
| --- | --- | --- |
| 61, 1 | 0.02 MB | 0.06 MB |
| 61, 2 | 1.2 MB | 2.0 MB |
| 61, 10 | 7.2 MB | 12 MB |
| 301, 2 | 29 MB | 50 MB |
| 1,000, 2 | 322 MB | 516 MB |

**Cause.** Each proof had its own copy of all rosters, and the response was encoded before its first byte left.

**Fix.** The proofs of one epoch share their rosters, and the status is written as it is encoded.

**Test.** `TestStatusHoldsTheRostersOfItsProofsOnce` in `api` fails without the fix.

**Cost.** A status has no `Content-Length`, unless it is short.

**What remains.** The JSON is as long as before, and the Go client and the web page read all of it. Shortening it needs a change of the API that F145 rejected.
