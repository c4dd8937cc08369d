# F459: a restore does not declare damage that nobody has read

**Found by** a model-run check. After a restore, searches and exports got 503 for a hole that no recovery had declared.

## Fixed: damage that a read has found

A restore restarts every node, which forgot its damage. So an archive file that was lost everywhere was never declared, also after the operators had given it up.

A store now saves up to 1,024 ordinals of failed reads in `suspects-0`. A node with lost state reads those links again, with the rest of their archive file, before it starts its engine. The file proves nothing, so a stale or damaged one is harmless.

**Cost.** One optional file, which earlier releases ignore, and one synced write in a second with new damage. **Test.** `TestRestartForgetsNoDamagedFile`.

## Fixed: damage that no read has met

If the other members start from a checkpoint, nobody read the only backup before the recovery. The fetch of the skipped links found the damage later, and only a second restore declared it.

A member with lost votes now reads all its links once, from the start of its engine, and any other from the start of a recovery. Until then it lists every link as missing, and its list as provisional,
as during a rebuild. So the recovery waits only until one member that has a link has read it.

| Option | Why not |
| --- | --- |
| No start from a checkpoint in a marked restore | No member is ready until each has fetched the whole history. |
| Only the sole holder of a range reads it | It learns that from the peers' statuses, so it would start late, and two holders can have the same damage. |
| A pass without a bound | A group with an intact history of terabytes would stay down for hours. |

**Cost.** One processor for up to a minute at each restored node. A recovery waits until a minute after the first start at most, if that node has the whole history.
With a million bulletins (367 MB) at each of four nodes, a restore took 2.9 to 3.1 s before and 3.0 s after, in three runs each at a load average of 95.

**What remains.** Damage that the pass does not reach in a minute still needs a second restore, which `history_unavailable` names. That one declares what the fetches have found meanwhile.

**Tests.** `TestListOfLossesIsProvisionalUntilTheMemberHasReadItsLinks`, `TestDamageThatNobodyHasReadIsListedAsMissing` and `TestDamagedFileThatNobodyHasReadIsListedAsMissing`.

**Marked test.** `TestDamageBeyondALongReadIsListedAsMissing` shows what remains, in simulated time: after a read of two minutes, the final list lacks the damaged link. After one of 30 s it has it.
