# F242: a node fetches a discarded branch as its skipped history

**Found** in the search for siblings of [F239](bug-F239-fetched-history-hides-a-discarded-branch.md), by reading, and shown in a test. After a restore, a member starts from a checkpoint of the new branch,
and a left-out or faulty member supplies the discarded one as its history. The member served those bulletins for good, and reported no conflict.

**Cause.** Nodes compared only their heads, which were the group's. Nothing checked that the last skipped link precedes the first one above it.

**Fix.** The fetch refuses such a last link, and checks the stored ones once after a start. Once it has met a link that contradicts its own, the node adds the heads of its fetched history to its queries.
`f+1` contradictions confirm the conflict as usual. The node also asks while a conflict is confirmed, so a restart does not end it.

As in an ordinary catch-up, the node serves a supplied branch until it has compared it. Here that begins with the first reply of another peer.

| Option | Why not |
| --- | --- |
| Discard the fetched history at a contradiction | Both branches are certified, so one liar could have a correct copy discarded again and again. |
| Always ask about those heads | Each costs every peer a read of an old link. |

[F258](bug-F258-conflict-in-fetched-history-ends.md) and [F259](bug-F259-partly-fetched-branch-is-not-compared.md) fix two remainders.

**Tests.** `TestMemberThatHasFetchedADiscardedBranchFindsTheConflict` in `internal/node`, `TestOlderHeadIsComparedBesideTheHead` in `internal/conflict`,
and `TestCompleteOlderChainOfAnotherBranchIsFound` in `internal/store`.

**Cost.** A query can have two claims for a sender, which earlier builds of `quorate/3` refuse. It has them only after a fork. A node that started from a checkpoint reads one link of each sender after each start.
