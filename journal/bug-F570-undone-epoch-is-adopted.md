# F570: an upgrade adopts the epoch that a return to the earlier release has undone

**Found by** a model-run check of the fix of [F407](bug-F404-F406-F407-adoption-ends-without-a-result.md), which had caused it.
A group upgraded from a release with three phases, returned to it by a restore, delivered 16 bulletins, and upgraded again. All 16 were gone, and one of their sequences had a bulletin of the first upgrade.

**Cause.** A release with three phases continues a restored epoch, so the undone epoch in `archive_dir` still descends from the node's. One member adopted its rosters, and the others took them from that member.

**Fix.** `Directory.ListLaterEpochs` omits the successors of a closing that expired before a link of the closed epoch was stamped. It takes that time from the store and from the newest archive files of the epoch.
The second upgrade therefore no longer counts as a restore either. Of two archived epochs with one number, the node takes the one with the later closing.

| Option | Verdict |
| --- | --- |
| Adopt only in a marked directory | It misses a restore of the group after the return. |
| Compare the heads with the closing | The continued branch can be shorter than the undone one. |
| Take the time from the names of the files | That is the end of a stamp, which a faulty sender can put after a genuine closing. |

**Cost.** One segment is read from each directory of a three-phase epoch that has an archived successor.

**Limit.** A member whose backup and archive both end before the return has no sign of it. So [upgrades](../docs/upgrades.md#limits) tells each firm to move the undone directories away.

**Tests.** `TestRestoredGroupAdoptsNoEpochThatAnEarlierRestoreHasUndone`, `TestRestoredGroupAdoptsTheSuccessorOfAThreePhaseEpoch`.
