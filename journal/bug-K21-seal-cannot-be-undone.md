# K21: a group that loses its successor's nodes after `apply` waits for them

**Found by** reading, as a limit of the epochs. It stays open.

**Cause.** A seal is final, and the next epoch needs `n-f` of its members like any other.

**Attempt.** Unsealing is not safe: a member cannot tell that no closing was decided, so one that voted again could deliver beyond it. Closing only once the successor's nodes vote
would move the same instant of failure, and not remove it. `apply` now checks that `n-f` of them can vote, and that few enough hosts leave (F6, F53), so it takes more than `f` faults of the new epoch.

**Test.** `TestGroupOutlivesTheLossOfItsSuccessorsNodes` in `node`, which is expected to fail.
