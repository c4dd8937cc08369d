# F278: with `peer_address`, `roster apply` accepts a rotation to unreachable addresses

**Found by** a model-run tester of [F256's fix](bug-F256-rotation-to-unreachable-addresses.md). Three of four members rotated their keys with an `--address` at which nothing listened.
The applier dialed them through `peer_address`. `apply` succeeded, and the group stopped.

**Cause.** Both the probe and the test for a move used the address with the override, so the one that all other members would dial was never tried.

**Fix.** A move is judged by the rosters' addresses. Unless the override leads to a node that runs with the new key, a moved member must answer at its new address.

**Test.** The case `peer_address` of `TestRotationToUnreachableAddressesIsRefused`.

**Cost.** An applier that cannot reach a moved member's new address counts it as absent. If more than `f` are, another member must apply.

**Limit.** A new host that answers at its `peer_address` counts, since that may be its only route. No applier can check the routes of other members (K21).
