# F297: `roster apply` does not probe a member that moves without a new node key

**Found by** a model-run tester, as a sibling of F256. Three of four members changed their legal name in a `member.json` that still had their first address. `apply` succeeded, and the group stopped.

**Cause.** The check probed only members with a new node key. Nodes take the address of every changed member, and each move that their own copy of the successor lists.

**Fix.** Those members are probed too. One that the successor moves must answer at its new address with its key, or counts as absent.

**Test.** `TestMoveWithoutANewKeyToUnreachableAddressesIsRefused` in `node`. The tester's script now ends with a refusal and a running group.

**Cost.** One connection to each such member for each check. `peer_address` does not count for it, since with one key the old and the new host give the same answer.

**Also.** An empty `--address` of `roster new-key` counted as an absent one, as in F280. It is now a usage error, which `input_checks.txtar` tests.
