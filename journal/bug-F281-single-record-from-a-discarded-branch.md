# F281: a single record is taken from a discarded branch

**Found by** a model-run tester. After a restore that left one member out, another started from a checkpoint. While its skipped links were unfetched,
`/v1/outcome` answered `dropped` for delivered ids, or returned a discarded record: 14 of 51 answers.

**Cause.** `f+1` peers agreed on the record's digest, but the node then fetched the link from one random peer, and checked only its certificate. A discarded branch has certificates too.
Sibling: the copy of an unreadable record, with which a resumed stream's checksum is compared, was not checked either.

**Fix.** Such a fetch ignores a reply unless its link has the agreed digest, or, for an unreadable record, the sequences and the stamp that the node's index has. It then asks another peer.

**Test.** `TestSingleRecordIsNotTakenFromADiscardedBranch` in `internal/node` fails without the fix for both. On four processes, 124 of 124 answers were correct after it.

**Cost.** A peer with another branch costs one timeout of at least 100 ms, as a silent one does.
