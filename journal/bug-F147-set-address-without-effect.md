# F147: `roster set-address` has no effect on a successor

**Found by** a model-run tester, as a regression of F123's fix. A successor had a member's new address in both epochs, and the node kept the one that it had last used. Setting it again changed nothing.

**Cause.** A node could not tell its operator's address from the collector's. After F146's fix, `roster fetch` would have made the stale one permanent.

**Fix.** `set-address` records the address and the adopted epoch in `FILE.addresses`. A successor's address that equals that record counts as the operator's.
The record only confirms and never overrides, and it lapses with its epoch, so it cannot become a second stale source.

**Options not taken.** A mark in the roster changes its format, and the collector could write it. Dialing both addresses would reach hosts that a firm has given up.

**Test.** `TestSuccessorKeepsAnAddressThatTheOperatorHasSet` in `config`.

**Cost.** One public file beside the roster. The command and `roster_file` must name the roster by the same directory entry, not one by a symbolic link.
