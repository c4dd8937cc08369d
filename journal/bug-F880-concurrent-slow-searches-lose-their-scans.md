# F880: concurrent slow searches lost their suspended scans

**Found by** a tester, on real processes, in the check of [F811](bug-F811-latest-per-key-from-a-slow-bucket.md)'s fix.

**How it showed.** Eight consumers started `latest_per_key` together, over 270 keys in a bucket with 250 ms for each request. With 2 s between a consumer's pages,
four of them got one empty page and then no answer within 2 minutes, in both runs. Without that delay one of eight did, in one run.

**Cause.** A node admits 8 searches, but kept 4 suspended scans or remainders. Searches that start together reach their deadlines together, so they displaced each other,
and a displaced one starts over without a deadline.

**Fix.** The node keeps up to 16, while they retain about 16 MiB or less together. It still keeps 4 of any size. All eight consumers then succeeded, in both runs.

| Option | Why not |
| --- | --- |
| Keep 8 or 16 of any size | Each can have 65,536 keys and 4 MiB of encodings. |
| Continue a scan until the cache has room | Tried. It does not protect the remainders of pages that end early, and its test still had pages of over 2 minutes. |

**Tests.** `TestInterleavedSlowSearchesKeepTheirProgress` failed before. `TestRemainderCacheLimitsItsCountAndSize` covers the limits.

**What remains.** Over four large scans still displace each other, and a failed request loses its scan. Concurrent searches for the same keys drift apart and share fewer reads than
before F811's fix: at 150 ms, eight took 71 s and 1,046 requests in one run before it, and 89 to 194 s and 1,902 to 2,764 requests in three runs since. The cause of that drift is not verified.
