# F282: ids are judged by unproven skipped links

**Found by** a model-run tester. After a restore that left one member out, another started from a checkpoint, and fetched its first skipped links from that member.
The retry of a confirmed publish got 201, and the whole group delivered the id a second time.

**Cause.** Skipped links arrive in ascending order, so only the last one proves that they are ancestors of the node's head. The lookup trusted them at once, and asked the peers only about the rest.
Siblings: a node answered its peers' lookups from such links, and `/v1/outcome` returned their records.

**Fix.** A sender's skipped links decide nothing about an id until the node has all of them, and has read that the link above extends the last. Until then it asks its peers about the fetched part too,
and its own replies claim no searched link. Unproven links count only once every peer has stated that it lacks proven ones. That exceeds the fault bound, and they are then the only evidence.

| Option | Why not |
| --- | --- |
| One query for all skipped links | A loss is declared for a query's first link, so a gap after the fetched part would refuse new ids for good. |
| Never use unproven links | After such a gap, the ids that only this node stores would count as new. |

**Tests.** `TestIDsAreNotJudgedByUnprovenLinks` in `internal/node` and `TestOutcomeIsNotTakenFromUnprovenLinks` in `internal/api` fail without the fix.
On four processes, every answered retry got the confirmed record in 15 disk replacements.

**Cost.** While a node has part of its own skipped links, a lookup takes two round trips instead of one, and an id in that part needs `f+1` peers too.
The first lookup after a start reads one link. If that is unreadable, the peers answer.
