# F214: a node with a confirmed conflict judges ids from its discarded branch

**Found by** a model-run tester of the [F191 fix](bug-F191-repeated-publish-on-a-discarded-branch.md). A node that reported `history_conflict` answered 409 to the very content that the group had delivered under that id.

**Cause.** F191's check looked only at the results of a publish that had succeeded. A lookup of an id has three verdicts: repeated, conflicting and new.

**Fix.** One function wraps each publish. It refuses all of them once the node's own chain has a confirmed conflict, and checks a repeated, dropped or conflicting id again after the first comparison.
A new id does not wait for that comparison, since its delivery needs a quorum.

**A sibling, found by reading.** The node still answered a peer's lookup of ids from that peer's discarded branch, and so spent one of the `f` faults. Such a lookup now waits for the first comparison, and gets no reply after a conflict.
A reply that claims no links would count towards a declared loss, although the part before the fork is valid.

**The other answers.** On four processes, a record, a proof, an unfiltered search and `/v1/outcome` already got 503. Streams and exports pass the same check.
The status keeps the node's own `delivered_sequence` beside `history_conflict`, since the operator needs it to see what was discarded.

**Tests.** `TestNoIDIsJudgedFromADiscardedBranch` in `api`, and `TestIDQueryOfAForkedSenderGetsNoReply` in `node`.

**Cost.** Just after a start, a 409 waits as a read does. For a lookup after a loss (F138), a member with that conflict counts as absent until it has an empty `data_dir`.
