# F216: `restore_without` with a member of a later epoch stops the node

**Found by** a model-run tester. A member restored a backup and a `roster_file` from before a fifth member had joined, and named that member in `restore_without`.
The node exited and told the operator to remove the setting. The other three had no quorum.

**Cause.** The name was compared with the last roster on disk, although a restored node learns of later epochs from its peers.

**Fix.** The setting follows the rule of `peer_address`: a new or restored directory admits an unknown name. Otherwise, and with `--check`, the error names the last known epoch and both corrections.

**Test.** `TestRestoreWithoutMayNameAMemberOfAnUnknownEpochOnlyOnARestoredDirectory` in `daemon`. It replaces the row of `TestInvalidSettingsNameKeyAndValue`, since the refusal now depends on the directory.

**Cost.** On a restored directory a mistyped name is a warning in the log, and `awaiting_backups` still names the member.
