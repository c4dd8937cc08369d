# F675: each peer that reads nothing kept a whole reply in memory

**Found by** reading the send queue for [K321](bug-K321-further-budgets.md), whose list says that the queues bound the memory.

**How it showed.** An empty queue accepted any message beyond the common 32 MiB. A faulty peer asks for a chain of locks, which can have 7 MiB at 301 members, and reads nothing.
Each reply is encoded anew, so 20 such peers held 140 MiB in a test, and 100 would hold 700.

**Cause.** The exception guarantees an honest peer its large message while liars hold the common budget. It had no bound of its own.

**Fix.** Those messages share 16 MiB, in which a block for many peers counts once. Further ones are written to scratch files and sent from there, as for [F132](bug-F132-busy-receive-budget.md).

**Options.** Dropping them lets the liars keep every large reply from an honest peer. Closing the oldest transfer lets them end an honest one on a slow link, since they can start a new one several times a second.

**Tests.** `TestUnreadLargeMessagesHoldBoundedMemory` and `TestOverflowMessageForSeveralPeersCountsOnce` in `transport`.

**Cost.** `Send` writes such a message to the page cache before it returns. With less than 1 GiB free it drops the message.
