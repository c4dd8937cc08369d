# F257: four faults of the procedure for a backup with a gap

**Found by** a model-run tester of [F244](bug-F244-emptied-member-stops-at-a-gap.md), on four processes. The backups themselves lost nothing.

| Case | Harm | Change |
| --- | --- | --- |
| The newest backup below the gap had skipped links that older backups have | The procedure emptied their only running holders. The group kept 64 of 148 bulletins, and took a confirmed id for new. | It keeps a member that has skipped nothing, which passed twice for the tester. The last step checks the bulletins, and not a count that has stopped falling. |
| `restore_from` names a removed member | The node ignored the setting, and lacked part of the later side. | A new store waits, and the log says why. The script of the tester expects a ready node, so it still exits with 1. `TestEmptyNodeWaitsIfRestoreFromNamesNoCurrentMember` |
| `f` members are absent | The rest never become ready, since the kept member cannot vote. | Open, under F223. The manual states the condition. |
| Two gaps whose later sides do not overlap | No node becomes ready. | The same |

The last two need a store with several ranges, or a fetch of skipped links at a node that is not live. Neither was tried.

[F261](bug-F261-backup-from-below-a-gap.md) is open under F223 too: a member that restores a backup from below the gap stays unready until it is emptied and started with `restore_from`.

**Cost.** A node with an empty disk and an outdated `restore_from` needs its operator.
