# F524: damaged rows below a declared loss are never rebuilt

**Found by** a model-run check. After a recovery with a hole, one damaged sector of `rows-N` made a member answer 503 to searches and to every publish with an id, for good.

**Cause.** A rebuild proves removed links by following predecessor digests down from the heads. It could not pass a hole.

**Fix.** `checkAncestor` also accepts the link that `Loss.After` names. A jump to that link at the top of the loss would leave unproven the lost links that this store still has.

**Cost.** None.

**Test.** `TestRebuildTracesRemovedLinksBelowADeclaredLoss`.
