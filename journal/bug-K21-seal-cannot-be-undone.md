# K21: a group that loses its successor's nodes after `apply` waits for them

**Found by** reading, as a limit of the epochs. It stays open.

**Cause.** A seal is final, and the next epoch needs `n-f` of its members like any other.

**Attempt.** Unsealing is not safe: a member cannot tell that no closing was decided, so one that voted again could deliver beyond it. Closing only once the successor's nodes vote
would move the same instant of failure, and not remove it. `apply` now checks that `n-f` of them can vote, and that few enough hosts leave (F6, F53), so it takes more than `f` faults of the new epoch.

**No old member can tell these two runs apart.** In the first, the successor's lost nodes have crashed. In the second they are only cut off, and deliver with a quorum of the new epoch that includes the liars and one slow member.
A return to the old roster is right in the first, and forks the second. It is safe only once `n-q+1+f` members of the new epoch promise never to vote in it, which the members that stay may be too few for.
It would also let an outage undo the removal of a firm, and needs evidence of an epoch that fewer than its quorum have closed. That was not built.

**Test.** `TestGroupOutlivesTheLossOfItsSuccessorsNodes` in `node`, which is expected to fail.
