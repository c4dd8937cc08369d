# F666: a restored member never enters the recovery's epoch

Found by a tester, on real processes: in 2 of 48 random restores with damaged archives, and in one random load. It was never released.

**How it showed.** A member adopted the recovery and opened its store, but never started the epoch. It stayed at `no_quorum`, without a further line in its log.

**Cause.** By reading, since 12 repeats gave no stack. The epoch's end waits for the loop of [F459's pass](bug-F459-unread-damage-is-not-declared.md).
A pass is incomplete once its context has ended, and `wait.ForCondition` returns true for a condition that holds, whatever the context. So the loop repeated the pass at once and for good.
Any pass that a recovery or SIGTERM interrupts does that. [F665's fix](bug-F665-missing-file-is-claimed.md) made it likely for small histories too, and its repeats had no pause.

**Fix.** The loop waits a second after an incomplete pass, and ends with its context. A follower's copy of checkpoints had the same loop, which spun at its exit until it was no longer live.

**Tests.** `TestIncompleteCheckOfLinksEndsWithItsContext`, and `TestCheckpointCopiesOfALiveFollowerEndWithTheirContext`, which counts 1,002 reads of the counter with the follower's fix undone.
