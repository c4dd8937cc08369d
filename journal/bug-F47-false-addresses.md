# F47: a faulty applier or proposer sets the addresses of changed members

**Found by** an independent model-run check. All firms rotated their keys without a restart, one member edited the successor's unsigned addresses, and the group halted.

**Cause.** At the change a node read its key file again, but not `roster_file`. The addresses of changed members came from the peer that had sent the successor.

**Fix.** A node also reads `roster_file` again, and prefers its addresses. Each changed member has that file, and either side of a pair dials. Two unchanged members keep each other's addresses.

**Options not taken.** Signing the addresses changes the roster's format, and makes each move a change of epoch. Dialing earlier addresses too would reach hosts that a firm has given up.

**Test.** `TestRosterFileThatIsReplacedUnderARunningNodeGivesTheAddresses` in `config`.

**What remains.** A member without the successor's file still takes a changed member's address from a peer, and then depends on being dialed by it. `roster status` now lists each move in a successor.

**Cost.** None.
