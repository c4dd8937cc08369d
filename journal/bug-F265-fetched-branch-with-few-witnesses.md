# F265: a fetched discarded branch that at most `f` peers can contradict is served

**Fixed where the running peers have the skipped links, and otherwise open.** A model-run tester noted it while reading the cause of [F258](bug-F258-conflict-in-fetched-history-ends.md). A node has fetched part of a discarded branch
as its skipped history. One of its three peers contradicts it, one has never been able to read those heights, and the left-out one agrees or is absent.
The node reported `peer_history_conflict`, and served those bulletins until a second peer could compare them.

**Cause.** Both branches are certified, and the node sees the same replies as a correct one with one faulty peer. It only counted them.

**Fix.** One contradiction of an unproven older head starts a search. The node fetches that sender's skipped links in descending windows, and follows the predecessor digests
from its own link above them down to the older head. Another digest there confirms the conflict. The search accepts only links whose digest it already knows, so a supplier can delay it but cannot change its result.
It stores no link, and also runs with `fetch_history = false`. As in an ordinary catch-up, the node serves the branch until the search ends.

| Option | Why not |
| --- | --- |
| Confirm one contradiction, or one certified link that differs | A left-out member could make a correct node refuse a sender. That was F248. |
| Serve no fetched link before the whole chain is proven | It withdraws the documented reads during a fetch, and for good with `fetch_history = false`. |
| Prefer the branch with the later stamps | A group can also be restored to the earlier branch. |
| Fetch the contradicting peer's chain in ascending order | Only its last link proves anything, so each peer needs a search of its own. |

**Open.** If no running peer has some link between the older head and the skipped height, no digest connects the two, and the node still serves the branch. Only the first two options would prevent that, and [both failed](#two-prototypes-undone).

**Tests.** `TestMemberServesNoFetchedBranchThatOnlyOnePeerCanContradict` in `internal/node` fails without the fix. `TestContradictionOfACorrectOlderHeadIsNotConfirmed` and the tests of
`AncestorSearch` in `internal/conflict` guard against false conflicts. `TestMemberServesNoFetchedBranchWhileNoPeerHasTheLinksAboveIt` is expected to fail.
`TestMemberServesNoFetchedBranchDuringTheSearch` has the first test's earlier assertion, and reports in its log: it holds only if the search ends within the 3 s of the first comparison.
On four processes the node served discarded bulletins for 6 of 20 sequences before the fix, and answered 503 for all after it. With the group's branch and a contradicting left-out member, it stayed ready.

**Cost.** A faulty peer can make a node with partly fetched history download the rest without storing it: once after each start, and again after the older head has advanced.
The search works half of the time, and takes turns with the other fetches of old links.

## Two prototypes, undone

Each made `TestMemberServesNoFetchedBranchWhileNoPeerHasTheLinksAboveIt` pass.

| Prototype | Result |
| --- | --- |
| One contradiction of an older head counts as confirmed, until the search has proven that head | It failed no regular test of `node`. But a temporary test exchanged the branches: the node had fetched the group's, and the left-out member contradicted it. The node still refused that sender after 30 s, and no search can end there. Today it serves that sender. By reasoning, one liar could also make any fetching node unready during each search. |
| `Store.GetRecord` refuses fetched links until they reach the link above them | A [declared gap](../docs/operations.md#a-backup-with-a-gap) never closes, so the bulletins below it stayed unreadable. `TestEmptyNodeGetsBothSidesOfAGap` and three other tests of `node` failed. |

In the marked test and in the exchanged one, the node has one contradicting peer, one that cannot compare, and no digest that decides. A rule that refuses in the first also refuses in the second.
