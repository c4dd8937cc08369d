# F451: a contradiction starves the catch-up

Found by a model-run check, with a faulty member on real processes.

**How it showed.** A faulty member pushed fresh confirmations to a restarted node, contradicted its query for their digests, and ignored the second query. The node was not ready after 61 s.

**Cause.** All comparisons share one turn. After a contradiction, a search waited 8 s for a proof, also where none could exist. Replies that needed no search waited for the turn too.

**Fix.**

- A search waits only while further replies can refute the link: by a trace from a trusted link above it, or because the contradicting and the silent peers together exceed `f`. That loses no refutation.
- A digest for which peers have only vouched starts no trace. A liar could otherwise get a trusted link above links that no honest peer has.
- Links for which `f+1` peers have vouched take no turn.

Dropping unrequested supplies was rejected: a liar's requested replies can do the same.

**Cost.** None known. A liar's supply still takes the turn for a few round trips of the honest peers.

**Tests.** `TestContradictingPeerDelaysNoComparison`, `TestVouchedLinksWaitForNoOtherSearch`.
