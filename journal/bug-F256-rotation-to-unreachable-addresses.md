# F256: `roster apply` accepts a rotation to unreachable addresses

**Found by** a model-run tester of the fix for [F243](bug-F243-rotation-of-moved-members.md), which caused it. Three of four members rotated their keys with an `--address` at which nothing listened. `apply` succeeded, and the group stopped.

**Cause.** That fix asked over the existing connection whenever the successor's address gave no answer, also if the successor had changed that address.

**Fix.** The connection stands in only for the address that the node has for the member now.

**Test.** `TestRotationToUnreachableAddressesIsRefused`. **Cost.** None.
