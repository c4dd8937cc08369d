# F677: the relay and the witnesses keep a window of each sender

**Found by** reading, for [K321](bug-K321-further-budgets.md).

**Cause.** The relay queues up to two windows of each sender, and faulty ones can submit faster than blocks take their batches: 80 MiB at 61 members and 169 MiB at 301, by calculation.
A witness kept every payload that it had forwarded, although it repeats only the first.

**Fix.** Beyond 32 MiB, the relay [offloads](bug-K25-common-budgets.md#locks-fixed) the batches of senders that have 32 KiB queued, and loads each for its block. Dropping them would cost an honest sender a timeout,
and have witnesses blame the relay. A witness keeps only the first payload.

**Tests.** `TestQueuedWindowsShareOneMemoryLimitAndAreAllProposed` in `relay`, and `TestWaitKeepsOnlyThePayloadThatItRepeats` in `witness`.

**Cost.** While liars keep the queue full, the relay copies bulk batches through the page cache.
