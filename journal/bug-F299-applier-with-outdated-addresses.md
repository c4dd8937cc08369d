# F299: an applier with outdated addresses reverts those that another operator has set

**Found by** a model-run tester. Two members moved, and then rotated their keys. A member that had not restarted since collected and applied the successor.
A node with the correct addresses then used the outdated ones. The group stayed ready, since the moved members dial it.

**Cause.** Only the last epoch travels to the peers. To a node without the collector's file, a changed member's outdated address is a move.

**Fix.** If such a member does not answer at the address of the applier's start, but does at the one by which the applier's operator has replaced it, the applier sends that one.

**Test.** `TestApplierSendsTheAddressesThatItsOperatorHasSetSinceItsStart` in `node`. The tester's script passes.

**Cost.** One more connection for such a member.

**Open.** If the applier's operator has not run `set-address`, the outdated address still spreads. `TestOutdatedApplierDoesNotUndoSetAddress` in `config` shows that, and is expected to fail.

**Option not taken.** A node could ignore a peer's move to an address that its operator has replaced. A member that returns to its first host with a new key gives the node the same inputs,
and it would then keep the wrong address in that case. Telling them apart needs the list of moves in the format in which successors travel and are stored.

**Closed** by the [address book](addresses.md), which replaces the rules above. The test is `TestOutdatedApplierDisconnectsNoMember` in `node`.
