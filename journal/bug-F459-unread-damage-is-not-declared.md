# F459: a restore does not declare damage that nobody has read

**Found by** a model-run check. After a restore, searches and exports got 503 for a hole that no recovery had declared.

## Fixed: damage that a read has found

A restore restarts every node, which forgot its damage. So an archive file that was lost everywhere was never declared, also after the operators had given it up.

A store now saves up to 1,024 ordinals of failed reads in `suspects-0`. A node with lost state reads those links again, with the rest of their archive file, before it starts its engine. The file proves nothing, so a stale or damaged one is harmless.

**Cost.** One optional file, which earlier releases ignore, and one synced write in a second with new damage. **Test.** `TestRestartForgetsNoDamagedFile`.

## Open: damage that no read has met

If the other members start from a checkpoint, nobody reads the only backup before the recovery. The fetch of the skipped links finds the damage later, and a second restore declares it. No bulletin is lost that a copy has.

| Option | Why not |
| --- | --- |
| No start from a checkpoint in a marked restore | No member is ready until each has fetched the whole history. |
| The only holder of a range reads it before its list is final | The group stays down for a pass over that history, whether or not it is damaged. This is the fix left to try, with a bound on its time. |

Neither was built. `TestDamageThatNobodyHasReadIsListedAsMissing` is marked.
