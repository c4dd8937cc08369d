# F494: a valid page token got 410 at a node that was one delivery behind

**Found** by a model-run check, in about 1% of the second pages of searches in time order with `allow_stale` that changed their node.

**Cause.** A snapshot beyond the store makes the node confirm its completeness and try again. `allow_stale` skipped that wait, and the second failure became `cursor_invalid`.

**Fix.** Such a request now waits for the peers. If the node cannot confirm its completeness, the answer is 503 `catching_up`. Other requests cost nothing more.

**Test.** `TestPageTokenOfANodeThatIsAheadIsNotInvalid`.
