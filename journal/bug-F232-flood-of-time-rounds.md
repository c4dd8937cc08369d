# F232: a flood of rounds interrupts time above 100 members

**Found by** the design of [the budget](time-rounds.md#budget), and reproduced in the simulation.

**How it showed.** `f` of 130 members each open a round every 4 s, and exclude one honest member. That member refuses time for a part of each minute.
If a round takes 2 s of each host, no honest member has time during the flood. No answer is wrong.

**Cause.** The excluded member depends on its own rounds, and shares the budget equally with the `f` openers. The budget also assumes an idle host, so a busy one admits more rounds than it can verify.

**Tests.** `TestExcludedMemberOfALargeGroupKeepsTimeUnderAFloodOfRounds` and `TestBusyLargeGroupKeepsTimeUnderAFloodOfRounds` in `clock` are expected to fail.
