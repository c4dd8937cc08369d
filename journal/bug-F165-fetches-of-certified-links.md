# F165: fetches of certified links stop all publishing

**Found by** a model-run tester with two faulty members of seven. **Fixed.**

**How it showed.** One member had seven links of 250 kB certified. Both then sent each honest node 5,000 short fetches a second for them. Every honest publish got 429 or 504, also for seconds after both were killed.

**Cause.** Only replies from the disk had a budget. A reply from memory held up to a window, cost its requester 15 µs, and was encoded in the one outbox that votes and blocks wait in.

**Fix.** Each peer gets an `n`-th of 32 MiB/s of such replies. Above that it gets none, and asks another member. An empty reply would have made an honest requester ignore this member's claims.
Passing the reply through the disk supplier would have needed no constant, but its time slices can wait for a slow disk, and these fetches end stalls.
The other replies of the engine (answers, lock replies, progress, links for the relay) had limits already.

**Test.** `TestFloodOfFetchesForCertifiedLinksGetsOnlyItsPeersShare`: 35 GB of replies in 4 s without the fix. The tester's script failed before it and passes after it, with every publish at 201.

**Cost.** A member that fetches over 0.5 MB/s of undelivered links from one peer of 61 must turn to another.
