# F460: no older history below a declared hole

**Found by** a model-run check. A member that had started from a checkpoint directly below a declared hole stayed at `history_incomplete`, and refused searches.

**Cause.** `checkSuccessor` proves the last skipped link by the link above it, which was lost.

**Fix.** If that link is declared lost, the digest in its `Loss.After` decides, by the rule with which a chain crosses a hole.

**Test.** `TestSkippedLinksDirectlyBelowADeclaredHoleAreFetched`.
