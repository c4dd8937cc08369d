# F69: a wiped node exits because of `peer_address`

**Found by** an independent model-run check. The setting named a firm of epoch 2, and the node's `roster_file` was of epoch 1.

**Cause.** The start validated the names against the epochs on disk. It cannot tell a mistyped name from that of an epoch which the disk has lost.

**Fix.** A start on a new or restored directory only logs such a name. A new one records the setting in the file `peer-address`, so that a restart before it has the epoch is admitted too.
Any other start, and `quorate node --check`, still refuse it. The first version admitted the name at every start, which `TestFlagsOverrideSettings` rightly rejected.

**Tests.** `TestPeerAddressMayNameAMemberOfAnUnknownEpoch` in `config`, `TestUnknownPeerNameIsRefusedUnlessTheDirectoryMayLackItsEpoch` in `daemon`, and `roster_rotation_address.txtar`.

**Cost.** A mistyped name does not stop a first start.
