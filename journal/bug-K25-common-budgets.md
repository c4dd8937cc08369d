# K25: faulty members can use up common budgets in a large group

**Found by** the project's own review, mostly by reading. [Its list](review.md#known-and-not-fixed) has the items. **Partly open.**

## Bursts: fixed

**How it showed.** At 1,000 members, the bursts of 333 faulty peers were priced at 28 s of processor time before any of them was paused. Each peer has a burst of 83 ms, and only the sustained rate was common to all.

**Wrong guess.** That a common limit must take the bursts from honest peers too. It need only spread them over time.

**Fix.** A second fair share, of a whole core, is charged for the same messages. While all peers together are 250 ms ahead of it, it pauses those that are over `1/n` s ahead. An equal share of it is twice the sustained one,
so votes are never paused, and it drains once the faulty bursts are spent. Replies count with their processor time, a tenth of their price, and the current relay does not count.

**Tests.** `TestFirstSecondOfAFloodStaysWithinOneCore` and `TestPacedBurstsTakeOneCoreAndLeaveHonestPeersTheirs` in `admission`. Both fail without the fix.

**Cost.** During such a flood at 1,000 members, a peer that got a rejoin answer of 2 MiB is paused for 1.1 s, in simulated time.

## First messages and outranked certificates: fixed

An unrequested message with several certificates is now [charged before its verification](flood-budgets.md). `TestFirstMessagesOfAFloodStayWithinOneCore` passes: 0.64 s by the prices, against 213.
Messages with one certificate are exempt, and still add up to 3.3 s by the prices at 1,000 members.

A lock keeps no certificate that a descendant's outranks, except for the first four of a chain. With ascending rounds, the 100 faulty senders of 301 take 45 MiB, and the 20 of 61 take 52 where they took 96
(`TestLocksOfAscendingRoundsFitTheMemoryLimitOfALargeGroup`). That is no bound: a sender can have its links echoed again from the last to the first, and the marked test now does.
Unrequested supplies share 4 MB/s, which only slows that down. A limit on the tips at the echo does not help, since a voter cannot count hidden certificates.

## Open

| Item | Test, expected to fail | Finding |
| --- | --- | --- |
| Certified links stay in memory until their confirmation | `TestUnconfirmedLinksOfALargeGroupFitTheMemoryLimit` in `sim` | 28 of the 100 faulty senders of 301 fill 256 MiB, with the largest certificates and no finisher running. A common limit [failed](bug-F177-unconfirmed-runs-stay-in-memory.md). |

With two phases, 56 faulty senders of 301 fill 256 MiB, and `TestAbandonedLinksShareOneMemoryLimit` measures 104 MiB at 301 members and 376 MiB at 1,000.

With three, that test with `-lock-member-count` measured 132 MiB at 301 members and 301 MiB at 1,000, above its own limits. The docs said 216 MiB.
By a heap profile at 601 the excess is certificates. It matches the two of each sender's first link, which that test leaves unconfirmed. The other items of the list were not reproduced.

**An earlier attempt on the first messages, undone.** The messages with over `2n` signatures shared a semaphore, taken for each batch of 256. At 301 members, 101 submissions of a whole chain (12,928 signatures each)
were verified 12 at a time, as behind a shared buffer, with `GOMAXPROCS=4` on a busy machine. The ranges are of three runs:

| Slots | Longest verification of a certificate meanwhile | Duration of the flood | One such message alone |
| --- | --- | --- | --- |
| No limit | 9 to 103 ms | 0.9 to 1.1 s | 12 ms |
| 2 | 2 to 5 ms | 2.0 to 2.1 s | 22 to 24 ms |
| 1 | 3 to 5 ms | 4.0 to 4.5 s | 31 to 32 ms |

The median stayed near 1 ms. The limit frees processors, but the work is the same, and a waiting message holds the shared receive buffer. So an honest large message waits two to four times as long,
which makes [F132](bug-F132-busy-receive-budget.md) worse. A signature cost about 3 µs here, a fifth of its price, so the 213 s overstate the time on this processor.

**The objection to a common budget that drops a message before its checks.** Faulty members may sustain 0.7 of a core, so they could exhaust it at chosen moments, and have an honest push or certificate dropped.
Exempting messages with one certificate, and replies that a node has asked for, leaves 3.3 s by the prices at 1,000 members, and all decoding.
