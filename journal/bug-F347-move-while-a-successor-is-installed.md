# F347: the procedure for a move fails while a successor is installed

**Found by** a model-run tester, on four processes. The firms had installed a successor as `roster_file`, and three members then moved by the documented steps.
They dialed one another's old addresses, publishes got 503, and `apply` was refused.

**Cause.** In a successor, `set-address` sets the address for the next epoch, as a member's new host needs. The procedure said that it takes effect at the next restart.

**Fix.** The [procedure](../docs/operations.md#move-a-node) now begins with the current roster as `roster_file`. The code is unchanged.

**Test.** None was added. The tester's control, the same moves with the current roster, passed.
