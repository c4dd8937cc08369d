# F626: a winner that only some members have exposed splits the group

**Found by** a trace of `flood` at 61 members, in which three members followed another relay than the rest. One run of `equivocate` on an idle machine refused 678 of 30,000 publishes
with one change of relay and a usual median, which fits this cause. That run was not traced, and the next one passed.

**Cause.** A member ignores the ticket of a member that it knows to be faulty. The proof of an equivocation spreads by gossip, so some members accept that ticket before they have it.
They then complain for the whole term, but are too few to end it. The others follow the second ticket, and have no cause to complain.

**Fix.** If its complaints about an exposed relay have not ended the term within two relay timeouts, a member follows the lowest other ticket that it knows.

| Option | Why not |
| --- | --- |
| Let exposure play no part in the draw, and complain at once | It is simpler, and cannot split the group. But the fourth release ignores such tickets, so a mixed group would split in each of those terms. |
| Leave the exposed relay at once | If all members follow it, each would change its relay twice: once alone, and once with the next term. |

**Cost.** Those members wait two timeouts. Two processes with one key leave no transferable proof, so a faulty member that shows them to only some peers can still split those off.

**Test.** `TestMemberLeavesAnExposedWinnerWhoseTermContinues` in `election`.
