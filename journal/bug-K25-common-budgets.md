# K25: faulty members can use up common budgets in a large group

**Found by** the project's own review, mostly by reading. [Its list](review.md#known-and-not-fixed) has the items. **Partly open.**

## Bursts: fixed

**How it showed.** At 1,000 members, the bursts of 333 faulty peers were priced at 28 s of processor time before any of them was paused. Each peer has a burst of 83 ms, and only the sustained rate was common to all.

**Wrong guess.** That a common limit must take the bursts from honest peers too. It need only spread them over time.

**Fix.** A second fair share, of a whole core, is charged for the same messages. While all peers together are 250 ms ahead of it, it pauses those that are over `1/n` s ahead. An equal share of it is twice the sustained one,
so votes are never paused, and it drains once the faulty bursts are spent. Replies count with their processor time, a tenth of their price, and the current relay does not count.

**Tests.** `TestFirstSecondOfAFloodStaysWithinOneCore` and `TestPacedBurstsTakeOneCoreAndLeaveHonestPeersTheirs` in `admission`. Both fail without the fix.

**Cost.** During such a flood at 1,000 members, a peer that got a rejoin answer of 2 MiB is paused for 1.1 s, in simulated time.

## Open

| Item | Test, expected to fail | Finding |
| --- | --- | --- |
| A message is priced only after its verification, so each faulty peer gets one of any price | `TestFirstMessagesOfAFloodStayWithinOneCore` in `admission` | 213 s of processor time at 1,000 members, by the prices. Not tried in code: a message that waited for its turn would hold the shared receive buffer meanwhile, and prolong [F132](bug-F132-busy-receive-budget.md). |
| Certified links stay in memory until their confirmation | `TestUnconfirmedLinksOfALargeGroupFitTheMemoryLimit` in `sim` | 28 of the 100 faulty senders of 301 fill 256 MiB, with the largest certificates and no finisher running. Not tried in code: those links would have to be offloaded as ready locks are. |

`TestAbandonedLocksShareOneMemoryLimit` with `-lock-member-count` now measures 132 MiB at 301 members and 301 MiB at 1,000, above its own limits. The docs said 216 MiB.
By a heap profile at 601 the excess is certificates. It matches the two of each sender's first link, which that test leaves unconfirmed. The other items of the list were not reproduced.
