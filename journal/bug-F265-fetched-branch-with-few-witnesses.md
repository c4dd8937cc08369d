# F265: a fetched discarded branch that at most `f` peers can contradict is served

**Open.** A model-run tester noted it while reading the cause of [F258](bug-F258-conflict-in-fetched-history-ends.md), and a test shows it. A node has fetched part of a discarded branch
as its skipped history. One of its three peers contradicts it, one has never been able to read those heights, and the left-out one agrees or is absent.
The node reports `peer_history_conflict`, and serves those bulletins until a second peer can compare them.

**Cause.** Both branches are certified, and the node sees the same replies as a correct one with one faulty peer.

| Option | Why not |
| --- | --- |
| Confirm one contradiction | A left-out member could make a correct node refuse a sender. That was F248. |
| Serve no fetched link before the whole chain is proven | It withdraws the documented reads during a fetch, and for good with `fetch_history = false`. |
| Fetch the contradicting peer's chain up to the first link above the skipped ones, whose digest decides | Not tried, for lack of time. It needs a second fetch beside the stored one. |

**Test.** `TestMemberServesNoFetchedBranchThatOnlyOnePeerCanContradict` in `internal/node` is expected to fail.
