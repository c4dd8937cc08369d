# F328: a restored group does not resume if only a damaged backup has a bulletin

**Replaced** by [holes in a chain](holes-in-a-chain.md), which also says what remains. The rest of this entry describes the state before that.

**Found by** a model-run tester. Three members backed up after sequence 5, and the fourth after sequence 30. One byte of sequence 10 was inverted in that backup.
No node was ready after the restore. "Keep both sides of the gap" changed nothing, and "Give up the later side" discarded the intact sequences 11 to 30.

**Cause.** The restore guard waits for the newest backup's heads, which nobody reaches across the damaged link. The answer to `restore_from` had only skipped heights, so an emptied member started below the damage.

**Fix.** For a sender of which it has skipped nothing, the named member answers with the last link that it knows to be damaged, unless that is its head.
The empty node asks again after a failed fetch, which reveals consecutive damaged links to that member one by one.

**Why it is safe.** The restore guard and the voting rules are unchanged. The answer was never trusted: each first link needs a confirmation or the closing, and the result is a store as after any start from a checkpoint.
Only a node whose operator has named that member uses it. If the damage is repairable, the node fetches those links as skipped history.

| Option | Why not |
| --- | --- |
| Read forward from the first damaged link while answering | Built, and it passed the tester's case. Any peer could then cause uncharged disk reads, and a second damaged range would stop the group again. |
| Stop waiting for a member with damage | The group would reuse the sequences of confirmed bulletins that this member serves. |
| Let a store with links skip the damage by itself | It has the obstacles listed in F223. Not built. |
| Report damage above skipped links too | If it is repairable, the emptied members never get the links between the gap and the damage, as in F244. |

**Measured** on four processes, one run each, with the tester's backups and the whole procedure:

| Damaged sequences | Lost at the end | Note |
| --- | --- | --- |
| 10 | 10 | Before the fix, 10 to 30. |
| 10, 11, 12 | 10 to 12 | |
| 10, 20 | 10 to 20 | The emptied members stopped at 19, and were emptied again. |

Retries of the sampled surviving ids returned their sequences, and the next bulletin got sequence 31. The sender's new ids got 503 until the member with the damage was emptied too.

**Tests.** `TestEmptyNodeGetsBothSidesOfDamagedLinks` and `TestEmptyNodeGetsBothSidesOfADamagedLinkInAClosedEpoch`. `TestGroupContinuesFromANewestBackupWithADamagedLink` is expected to fail.

**Cost.** No change of a format or message layout. A node with `restore_from` can skip links because of damage that the named member repairs later.

**Also open.** A second model-run tester stalled the procedure in three ways, which leave only "Give up the later side". No fix was attempted. Each test checks only `GetGapHeight`, and is expected to fail.

| Damage | Cause | Test |
| --- | --- | --- |
| In `archive_dir` | Unreadable moved links are tracked by ordinal, which `GetGapHeight` does not read. | `TestGapHeightPassesADamagedPeriodFile` |
| Over 256 links of a sender | The store remembers only the lowest 256. | `TestGapHeightPassesManyDamagedLinks` |
| Across the end of a closed epoch | That epoch has no link above the damage to start from. | `TestGapHeightPassesADamagedHead` |

The fix also caused [F346](bug-F346-restore-from-discards-anchors.md).
