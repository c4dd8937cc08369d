# F630: a member that has missed terms excludes the relay

**Found by** a tester, who read `election` and then ran seven honest nodes.

**How it showed.** One node was cut off while the relay changed two to four times, and ended at the member that the node had last followed.
After its return it followed no relay for the whole term. It was ready, and its status named the right relay, but it rejected about 150 items
a second, so the group tolerated one fault less without a change of relay. Its publishes took 0.4 to 1.1 s until it relayed for itself,
and again every 10 s. With another last relay, they took 13 to 25 ms. A pause in place of the partition gave the same latencies.

**Cause.** The previous term's relay cannot win a draw. The member took its own last relay for that one, however many terms it had missed.
It can also have missed only the lowest ticket of the previous term.

**Fix.** After a missed term, a member excludes nobody. An exclusion also ends once more than `f` peers name that member as the winner.
The first rule alone does not cover a missed ticket. The second alone is slow in a large group, whose members repeat their status rarely.

**Cost.** A faulty previous relay with the lowest ticket can now win a second term, if one honest member does not know of its exclusion.
Members of the fourth release then follow another ticket for that term, as that one member did before.

**Tests.** `TestRelayBeforeAMissedTermIsNotExcluded` and `TestPreviousRelayWinsOnlyIfMoreThanFPeersFollowIt`.
