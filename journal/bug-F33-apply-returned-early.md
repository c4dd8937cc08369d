# F33: apply succeeded for a successor that was never adopted

**Found by** an independent model-run check, on unchanged processes.

**How it showed.** Two successors were applied in a row. The second got 200, and the group stayed in the first.

**Cause.** The request held the node of an epoch that the history had already left. That node proposed nothing, and its replacement was taken for the adoption:
merging a later roster into the adopted ones is no error.

**Fix.** `ApplyRoster` repeats with the next node, and succeeds only when the history has the successor's epoch.

**Tests.** `TestReplacedNodeSucceedsOnlyOnceTheSuccessorIsAdopted` in `internal/node`.

**Cost.** None.
