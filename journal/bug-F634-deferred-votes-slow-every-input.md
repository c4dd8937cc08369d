# F634: a deferred vote slows every input of the engine

**Found by** a tester who read the fix of [F613](bug-F613-swapped-blocks.md). It was a regression of that fix, and never released.

**How it showed.** Faulty members of a group of 16 announced their tickets for the next term. Each sent a block of 1,023 links once a second, and
between those, blocks that confirmed its last link. The table has the publishes of 11 or 15 clients in each 5 s, on a shared host.

| Faulty members | Before | After |
| --- | --- | --- |
| 1 | Stalls of 0.8 to 2.5 s in four runs of four, in two of them repeatedly | At most 0.1 s in three runs |
| 5 | About 22 publishes in each period, a median of 3 s, and 11 timeouts | About 1,000, a median of 0.03 s |

**Cause.** After every input, the voter searched again for the dependency of a deferred block. The search compared each link of that member's recent
blocks with each confirmation. The faulty member paid only for its own inputs, and any member can become the successor, whose blocks counted.
The slow cycles raised the relay's timeout, and so the time for which a vote was deferred.

**Fix.** Only the acting relay's blocks are deferred. The search uses a set, and its result holds until the next block or certificate of a relay.

**Cost.** If another member supplies the missing lock, the vote waits for the relay's next message or for its timeout.

**Tests.** `TestVoteWaitsOnlyForTheActingRelay` and `TestDependencyIsSearchedAgainOnlyAfterAMessageOfARelay`.
