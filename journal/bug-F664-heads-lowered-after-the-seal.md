# F664: a recovery never ends if members lower their heads after the seal

Found by a tester, on real processes without a liar, in 1 of 32 random restores with damaged archives. A script then repeated it in 3 of 10 runs, and after the fix in none of 16.

**How it showed.** Two of four backups ended in links of which every copy was damaged. The group stayed at `epoch_closing` for the 4 minutes of the run, and no log named a step. A restart of all nodes ended it.

**Cause.** The two members had merged all backups, so their loss statements sealed the epoch. A quarter of a second later they found that no peer has their heads, and started engines with lower ones.
A closer keeps the heads that it has taken first, and prepares nothing while the engine lacks them. Usually the lowering comes first, during the wait after a start. An import of over `block_lifetime` uses that wait up.

**Fix.** An engine with lowered heads gets a new closer, which has only the seal. That is the state after a restart of the process, and the engine waits as long before it hands over its chains. So no voting rule changes.

| Option | Why not |
| --- | --- |
| Lower the heads inside the closer | It may have prepared the higher ones in the current ballot, and its locks, rivals and status depend on them. |
| No loss statement before the survey of the heads | Any `f+1` other members can seal the epoch, and a later read can find more damage. |

**Cost.** Such a member takes no part in the ballots for one `block_lifetime`.

**Test.** `TestRecoveryEndsAlthoughHeadsAreLoweredAfterTheSeal`.
