# K321: further ways to use up budgets

[The review's list](review.md#known-and-not-fixed) was written for three phases. This is each item against the present code. The numbers are from package `admission` in simulated time, unless they are marked as read.

| Item | State |
| --- | --- |
| Faulty senders' locks raise the price of a rejoin answer | Holds, from reading: 64 tips of each make an answer 0.3 MB at 301 members. It costs time. |
| A peer answers one probe and ignores the next | Mostly gone, from reading. A first suspicion asks a second peer, and an honest one stays. Silent peers still pause a sender for at most a quarter of the answer window. |
| A whole chain travels in one message | Holds, and its memory is bounded by [F675](bug-F675-unread-replies-stay-in-memory.md) and [F132](bug-F132-busy-receive-budget.md). A resubmission takes only a prefix, and goes to the relay. |
| One large message of an honest peer in 42 s | Gone. Beside a flood of blocks, a side block of 288 KiB offered every 2 s passed 65 to 148 times of 150, at 61 and 301 members. The longest gap was 12 s. |
| A fifth of a core for each peer with false replies | Gone. All liars together have 10 to 117 MiB/s read. Their deferred messages take up to 20 MiB at 61 members, and 49 at 301. |
| A node reports that it is not live | Holds, from reading. The node then does lag. |
| Unanswered fetches reduce a reply to 32 KiB | Holds, from reading, but a peer that has failed no longer counts. |
| One message ahead of the common limits | Gone: `TestFirstMessagesOfAFloodStayWithinOneCore`. |
| Dropped bulk messages are read beyond their budgets | Gone, by [the budgets for floods](flood-budgets.md), except for the relay's submissions below. |
| Attached certificates fill the blocks of 1,000 members | Holds, from reading. It costs time. |
| The relay has no budget of bytes at its forwarders | Became [F632](bug-F632-relay-floods-its-forwarders.md). |
| False answers stay in a rejoining node's memory | Was 89 MiB at 301 members. Fixed: [F676](bug-F676-rejoin-answers-fill-memory.md). |

The check also found [F675](bug-F675-unread-replies-stay-in-memory.md) and [F677](bug-F677-queued-batches-fill-memory.md).

**Open.** The items that hold, and the 250 MB/s of submissions that a relay reads (`TestSubmissionsThatEnterNoBlockTakeASmallShareOfTheRelay`). Those no longer cost memory. No further attempt was made on that rate.
