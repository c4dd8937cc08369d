# F161: a successor with a member's old address undoes `set-address`

**Found by** a model-run tester, as the rest of F147. No firm restarted after `set-address`, so the collector's node supplied the old address, and the successor restored it in `roster_file`.

**Cause.** `FILE.addresses` counted only if it equaled the successor's address.

**Fix.** The file also records the addresses that `set-address` has replaced in the adopted epoch. If the node's known address is one of those, the operator's takes precedence.

**Option not taken.** A record that always overrides would undo a later manual edit that the node has loaded.

**Test.** `TestSuccessorWithAnOldAddressDoesNotUndoSetAddress` in `config`. `TestSuccessorKeepsAnAddressThatTheOperatorHasSet` expected the stale address for one member, and now expects the operator's.

**Cost.** The field `replaced` in the file. Within an epoch, a return to a replaced address needs `set-address`: a successor undoes a manual edit to it.

**A roster file that is behind.** The record has the epoch of the roster file, and counted only in that epoch, so a successor still undid an address that was set in an outdated file.
A record of an earlier epoch now counts too, unless the member has moved since. `addresses.json` keeps the epoch from which each member has had its address, since a collector's copy of the earlier epochs can lack a move.
Counting every earlier record would have undone a later move back to a replaced address.

**Tests.** `TestSetAddressInAnOutdatedRosterFileOutlastsASuccessor` and `TestSetAddressOfAnEarlierEpochDoesNotUndoALaterMove`.

**Cost.** The fields `earlier_epochs` and `first_epochs` in those files.
