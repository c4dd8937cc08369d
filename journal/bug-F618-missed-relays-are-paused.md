# F618: a resumed node pauses the relays that it has missed

Found by a model-run check, on real processes. It was a regression of the [flood budgets](flood-budgets.md), and never released.

**How it showed.** One of 7 nodes was paused for 3 s under bulletins of 250 kB, while the relay changed at least twice. With two other
members down, it stayed unready for 3.1 to 5.7 s after its resumption, against 0.3 to 0.4 s before those budgets. At 61 members, a
resumed node read nothing from one honest peer for 5.8 s.

**Cause.** The node reads all buffered streams at once, so it is in the last term before it has read the blocks of the earlier ones.
It had never followed their relays, and their tickets were no longer open. So their dropped blocks counted as a flood, to be repaid at 2 MB/s.

**Fix.** A peer's own low ticket for a term up to 16 from the node's counts once: it clears the debt, and excuses the blocks of one
lifetime. The node checks that at the statement too, since all further blocks may be dropped. Six trials then took at most 0.4 s.

Two options were rejected without a trial. Clearing all debts at a change of relay comes before these blocks, and rewards flooders.
Excusing the time after the node's own pause does not cover a partition.

**Cost.** A faulty member can save its low tickets, about six of 33 terms at 61 members, and delay its pause by a block lifetime for each.
Each ticket still counts only once.

**Tests.** `TestTicketOfAMissedTermCountsOnce`, `TestTicketOfAMissedTermExcusesTheBlocksOfOneLifetime`.
