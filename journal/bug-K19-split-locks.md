# K19: a member that signed two ready entries of one height stays blocked (open)

**Found by** the project's own review. Two processes with one key, as from a snapshot that ran twice, can each sign a ready entry of one height. If neither branch is locked by
a quorum's worth of voters, or more than `f` nodes abstain after a rejoin, the member cannot publish until the next epoch. Other senders are unaffected, and no record is wrong.

**Cause.** A voter echoes an opening entry only if all its ready locks lie on that entry's chain. It cannot release its lock on one branch, since a liar may hold that branch's ready certificate.

**Tried, on paper.**

| Option | Result |
| --- | --- |
| Release a lock on the proof of the fork | Unsafe. The proof does not show that no certificate exists, and an honest node may already have certified the other branch. |
| Collect `q` promises with their locks, and open on the branch that most report | With `n = 3f+1`, a certified branch may be reported by one honest voter, and the other by `2f`. Telling them apart by counts takes `n >= 5f-1`. |
| Let an opening entry ignore ready locks, and let a promise forbid confirmations off its chain | Sound in outline, since a delivery needs a confirmation. But a certified head would no longer be permanent. That changes the rejoin, the delivery by a full window, the closing, and the proofs that have only a ready certificate. It needs a new model, and was not attempted in code. |

A change of the roster drops all locks, and takes seconds.

**Test.** `TestSenderThatSplitTheLocksOpensAgain` in `internal/sim` is marked as an expected failure.
