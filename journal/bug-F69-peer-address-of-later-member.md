# F69: a wiped node exits because of `peer_address`

**Found by** an independent model-run check. The setting named a firm of epoch 2, and the node's `roster_file` was of epoch 1.

**Cause.** The start validated the names against the epochs on disk. It cannot tell a mistyped name from that of an epoch which the disk has lost.

**Fix.** A start logs such a name, once it has asked for later epochs. `quorate node --check` still refuses it.

**Tests.** `TestPeerAddressMayNameAMemberOfAnUnknownEpoch` in `config`, and `roster_rotation_address.txtar`.

**Cost.** A mistyped name no longer stops a start.
