# F1: a fork after a leap second, or with fast counters

**Found by** an independent model-run check, with one liar of 7 and one wiped node at a time. After a roster change, honest nodes served different bulletins for one sequence.

**Cause.** A block expires in UTC, and a rejoin waited on the counter. An inserted leap second, or a counter that is 9% fast, left a block votable after its early voter had
rejoined without the lock. Ballots had the same gap. A closed epoch then delivered any certified link below its closing's head, also one of the other branch.

**Fix.**

- The wait ends once trusted time has passed `started by + block_lifetime`. *Started by* is the first trusted time, moved back by the counter at the largest supported drift, plus a second
  for each change of month. The counter's wait stays as a minimum.
- A query's nonce ends with a time. A peer answers only once that has passed in its own trusted time, so it casts no later vote on those blocks and ballots, even if its counter has stopped.
- A peer answers only if it started before that time. Safety no longer rests on the answer window, which does not end on a stopped counter.
- A closed epoch delivers a link only with a proof that it lies on the closing's chain: the head, a confirmation, or a certified link one window above. Other links wait in memory.
- Delivered links beyond a closing are kept and not served. A delivered chain that a closing contradicts is not served, and the node does not count as caught up.

**Options and wrong guesses.**

- Counting the wait from the first trusted time, without moving it back, would add a block lifetime to the pause of each added member.
- Scaling the counter's wait by `max_drift_ppm` covers neither the leap second nor a stopped counter.
- The first version had two new fields in the query and the answer. Their 16 bytes changed the schedule of a simulated test with a fixed seed, whose result went from 8.5 to 9.1 copies
  with a limit of 9. Six other seeds gave 8.0 to 8.4 before and after. The time now takes 8 of the nonce's 32 bytes, which needs one check in place of two and leaves that schedule as it was.

**Tests.** `TestNoPeerVotesOnABlockAfterItsEarlyVoterHasRejoined` (leap second, drift, stopped counter) and `TestFrozenMemberCountsNoAnswerOfAPeerThatStartedAfterItsQuery` in `sim` failed first.
They show the vote that the fork needs, and the check's scripts show the fork. `closed_chains_test.go` in `history` covers the closing.

**Cost.** A node rejoins, and answers a rejoin, only while it has trusted time. A start within 2 s of a change of month waits up to 1 s longer. A closed epoch of the first release
that is being fetched lags by one window for each sender.

**On two phases** the first test passed with the wait in trusted time removed (K347): a block is now votable for only three quarters of its lifetime, so the leap second and the fast counters missed it.
A lock stays confirmable for a whole lifetime. The test now also offers the rejoined member a rival below its forgotten echo, and fails without that wait in both cases.
