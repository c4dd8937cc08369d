# F293: the comparisons of restarted nodes add to a backlog

**Found by** a run of `restore` at `770b5f1`, with 61 nodes on an otherwise idle machine. In the 4 s after the 20 restored nodes had started, the relay changed seven times, and 312 publishes got 429.
Four runs on another machine passed, with a p99 of 346 to 549 ms. Those of 84cf6bb had 202, 216, 227 and, on a busy host, 781.

**Cause** of that difference. Each restarted node [compares its heads with all peers](bug-F108-conflict-erased.md), and each peer read the whole link for each head: up to 73,000 reads within a second,
beside the handshakes and the catch-up. The p99 of that second was 451, 255 and 337 ms before that commit, and 590, 476 and 693 with it.

**Wrong guess.** The reviews of release times, which every restored node had logged. They are older than the difference.

**Fix.** The cache of [F205](bug-F205-release-reviews-prolong-a-backlog.md) also keeps digests. Nodes that stop together, or are backed up together, have nearly the same heads.

**Result.** In four alternating runs, the scenario's p99 was 1,013, 447, 329 and 360 ms without the fix, and 340, 411, 282 and 283 with it. The first had a busy host. All passed.
So a part of the difference remains, and the refusals themselves did not repeat in any run. A backlog can still [replace honest relays](bug-K26-honest-relays-replaced.md).

**Test.** `TestRepeatedDigestQueriesReadNoFile` in `store`.

**Cost.** 32 more bytes for each of at most 4,096 cached links.
