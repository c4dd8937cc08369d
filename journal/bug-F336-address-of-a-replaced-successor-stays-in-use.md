# F336: an address that was set in a replaced successor stays in use

**Found by** a model-run tester, on four processes. The firms had run `roster set-address` on the current roster. Later they set wrong addresses for the same members in the installed successor.
`apply` of the correct copy succeeded, and the group stopped, even if they had installed that copy.

**Cause.** `roster.json.addresses` had one address for each member. That of the successor took over the earlier command's list of replaced addresses.
The node thus wrote it into both epochs, and `apply` saw no move to check.

**Attempt, undone.** In `71b8e66` the record also kept the earlier address, and only that one replaced a known one. The tester's script then passed. The next tester found two things:

- If the earlier command was the mistyped one, and the firms corrected it in the successor, the mistyped address returned and the group stopped. That had worked before. The record cannot tell which command was wrong.
- An old address that was set in a replaced successor still undid a move, with or without the attempt.

**Open.** In the first tester's case, `set-address` with the correct addresses and a restart ended the stop.

**Tests,** in `internal/config`. `TestSetAddressInASuccessorDoesNotAlterAnEarlierReplacement` and `TestOldAddressInAReplacedSuccessorDoesNotUndoAMove` are expected to fail.
`TestSetAddressInASuccessorCorrectsAMistypedMove` fails with the attempt.

**Closed** by the [address book](addresses.md), which replaces the rules above. The test is `TestWrongAddressesInEveryInstalledSuccessorDisconnectNoMember` in `node`.
