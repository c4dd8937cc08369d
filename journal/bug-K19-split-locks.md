# K19: a member that signed two ready entries of one height stays blocked (closed by the two-phase protocol)

**Found by** the project's own review. Two processes with one key, as from a snapshot that ran twice, can each sign a ready entry of one height. If neither branch is locked by
a quorum's worth of voters, or more than `f` nodes abstain after a rejoin, the member cannot publish until the next epoch. Other senders are unaffected, and no record is wrong.

**Cause.** A voter echoes an opening entry only if all its ready locks lie on that entry's chain. It cannot release its lock on one branch, since a liar may hold that branch's ready certificate.

**Tried, on paper.**

| Option | Result |
| --- | --- |
| Release a lock on the proof of the fork | Unsafe. The proof does not show that no certificate exists, and an honest node may already have certified the other branch. |
| Collect `q` promises with their locks, and open on the branch that most report | With `n = 3f+1`, a certified branch may be reported by one honest voter, and the other by `2f`. Telling them apart by counts takes `n >= 5f-1`. |
| Let an opening entry ignore ready locks, and let a promise forbid confirmations off its chain | Sound in outline, since a delivery needs a confirmation. But a certified head would no longer be permanent. That changes the rejoin, the delivery by a full window, the closing, and the proofs that have only a ready certificate. It needs a new model, and was not attempted in code. |

**Tried, in the model.** The most cautious form of the third option: a voter ignores its locks on a fork when it echoes an opening entry, and only while no honest voter has certified either branch, which is more than a real voter could know.
It ends the deadlock: at 4 members with a liar and two links, `NoDeadlock` then holds in all 2,237 states without its exception for split locks, and fails after 6 steps otherwise.
But it violates `Agreement` after 11 steps: a ready certificate of the abandoned branch can still be completed. `EchoOpeningPastAFork` stays as a mutation, so a test repeats that search.

**Why three phases had no fix.** [The formats](../docs/formats.md) promise every holder of a ready certificate that no other link can be certified at that height in that epoch, and the first release's proofs rest on that alone.
Take 4 voters, of which 0 and 1 report a lock on branch A, and 2 and 3 on branch B. If voter 2 is faulty, it may also have voted for A, and hold A's certificate. If voter 1 is faulty, it may hold B's.
Voters 0 and 3 receive the same messages in both executions, and the faulty voter can act as an honest one in either, so the group decides the same in both. Whichever link it certifies at that height breaks the promise in one of them.
Only a new epoch ends that promise, and the firms sign that.

A change of the roster drops all locks, and takes seconds.

**Test.** `TestSenderThatSplitTheLocksOpensAgain` in the simulator.

## Closed by the two-phase protocol

That is the third option, with new formats. A link has no signature of its sender, and an echo certificate promises nothing: a lock yields to a certificate of a
higher round, and only a confirmation certificate is evidence. So two branches cannot both stay locked. The test is a regular one.
