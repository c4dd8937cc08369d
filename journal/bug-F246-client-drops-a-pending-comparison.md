# F246: the client drops the pending comparison of a cursor

**Found by** a model-run tester. **Fixed.**

**How it showed.** `subscribe --cursor-file` began at a cursor of [F217](bug-F217-pending-cursor-lacks-after.md), with a comparison pending for a sequence that the group had reused.
After the node's disk was replaced, it skipped the bulletin with that sequence, without an error.

**Cause.** The response had the cursor's sequences, but no checksum for a sender with a pending comparison: the node assumed that such a checksum came from the request.
After `cursor_invalid`, the client resumed with the sequence alone.

**Fix.** The response has the pending checksum whenever the request omitted it, with or without `after`. Two related cases also lost the comparison:

- A request with a checksum for an earlier sequence replaced it. The later comparison now stays.
- A cursor can skip to a later sequence than it compares, which a position cannot express. It gets no `Quorate-After` until the comparison is done.

**Tests.** `TestPositionOfASubscriberIncludesThePendingComparisonOfItsCursor`, `TestEarlierSequenceInARequestDoesNotReplaceAPendingComparison`
and `TestSequencesOfACursorAreOmittedIfTheyCannotHoldItsComparison` in `api`.

**Cost.** None. No format changes, and the client is unchanged.
