# K71: no recovery below a floor in the future

A recovery during which more than `f` sources are ahead has a floor in the future. With `ignore_archived_time` the group continues above it at the right time.
A member counted as intact if it had started before the floor, which then held for every start. Four processes that restored marked backups voted again in that epoch, and issued a sequence of each sender twice.
A member that has seen the floor above its time now keeps its lost state. The group therefore seals the epoch, and waits until the time allows a higher floor.

**Not fixed.** A floor of the last one plus a constant repeats if that recovery is rolled back. The last one plus the time exceeds 2^53 after five recoveries.
The first floor after the wait could be below lost sequences, which is [K303](bug-K303-floor-below-lost-sequences.md).

**What operators see.** `epoch_closing` states the time at which the wait ends. No setting shortens it: any lower floor can reuse a sequence.

**Tests.** `TestRestoredGroupRecoversBelowAFloorInTheFuture` in `internal/node` requires the seal, and expects the wait. `TestPostdatedFloorEndsNoLostState` lets the time pass the floor.
