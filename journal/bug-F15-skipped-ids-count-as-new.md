# F15, K5 and K18: the ids of skipped history

**Found by** an independent model-run check, on unchanged processes (F15). K5 and K18 were limits in docs/storage.md.

**How it showed.** A node that had started from a checkpoint delivered its ids of more than 25 hours ago a second time, even after it had fetched all history and
while `/v1/outcome` called them `delivered`. For younger ids it depended on `f+1` peers with its links, with `fetch_history = false` for all 25 hours (K18).

**Cause.** The lookup of skipped links had a time limit, although an id has none.

**Fix.**

- The limit is gone, in the store and in the query to the peers.
- A node fetches its own skipped links even with `fetch_history = false`. One peer that has them suffices, since links carry their proof. Until then the peers answer for the heights that it lacks.
  If they fail to, it fetches its own links ahead of the others.
- A reply states how far the peer has the links. Only if every other member says that it lacks the next one does the node give them up. It then takes each match
  that `f+1` peers confirm, refuses an id that fewer know, and counts the others as new. It remembers that until the next restart or epoch, and so needs only a quorum from then on.

A member's last skipped links may lack a certificate, and so cannot end a stored chain. A complete fetch appends the links above the base to certify them. That was a
trap here: after a later `fetch_history = true`, those duplicates would have had ordinals below the base, and hidden other links. So these last links stay in memory, and are fetched again after a restart.

**Options.** A store of ids alone would be smaller than the links, but is a new file format with its own repair, and no peer could prove its content. Giving up after a
timeout would let a partition duplicate an id. One faulty member can withhold its statement, or invent a match, but that matters only once all honest members have lost the links. A roster change removes it.

**Tests.** `TestWipedNodeStartsFromACheckpoint`, `TestWipedBusySenderKeepsItsIDsWithoutFetchingThem` and `TestIDsOfHistoryThatEveryMemberLacksCountAsNew` in `acceptance`,
`TestStoreThatOmitsOlderLinksFetchesItsOwnIDs` and `TestOwnOlderLinksCanBeFetchedAheadOfTheOthers` in `internal/store`, and `TestOnlyIDsThatEveryMemberLacksCountAsNew` in `internal/idlookup`.

**Cost.** With `fetch_history = false`, a node stores and serves its own old bulletins. A publish with an id has a round trip to the peers until the node has all its own skipped links,
whatever their age, and gets 503 in that time if fewer than `f+1` reachable peers have them. A peer searches all its runs for each id. The query and the reply have changed.
