# K25: faulty members can use up common budgets in a large group

**Found by** the project's own review, mostly by reading. [Its list](review.md#known-and-not-fixed) has the items. The locks are [fixed](#locks-fixed), and [K321](bug-K321-further-budgets.md) has the rest.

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

## The state before the offloading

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

## Locks: fixed

**The rule.** What a node may not refuse goes to a scratch file once it exceeds a common limit. Package `offload` replaces a payload or a certificate by a stub with the same digest, sizes and round.
No role reads more of a lock than that, so the voting rules and the model are unchanged. Stubs are loaded where they leave the node: in a message, a frame of the log, the archive, and the files of a closing.
The collection of a stub frees its pages, so the engine, the closer and a snapshot share stubs without counting references.

| Holder | Change |
| --- | --- |
| The ledger, with deferred chains | After each 2 MiB of new locks, the chains beyond the newest 16 MiB are offloaded |
| Held links | Those beyond the queue's limit are offloaded. A faulty supplier chooses the length of each sender's next run. |
| A replay | Objects after the first 32 MiB of frames are offloaded. A checkpoint follows each 32 MiB of archive, since large locks lengthen a generation of the log. |
| The closer | Every supplied chain is offloaded. Prepared links go to files of about 8 MiB. |
| A commit | The archive loads one link at a time. Objects that the log lacks go ahead in frames of 32, which released versions read too. |

**Options.**

- A limit on the depth of a chain at the echo, with smaller windows. It binds no certificate of an earlier release, a mixed group or a three-phase epoch, and it lowers the rate of a single large sender.
- Mapping the file, so that no load is needed. The collector cannot tell when a slice of a mapping is unused.
- Splitting a large write at the ends of runs. Faulty senders can interleave their stamps so that there is no such point, and a forced split would break the order across senders.

**Wrong guesses.** That the log always has a lock before its delivery: a closing can deliver links that only the closer had, and one frame with all of them took 321 MiB.
That one mutex may guard the scratch file's name for a whole process: one stalled disk then stopped every node of the tests.

**Results.** The 100 faulty senders of 301 with descending rounds take 52 MiB, where 56 took 256. `TestAbandonedLinksShareOneMemoryLimit` has no term for payloads any more (K350), and runs at 61, 301 and 1,000 members:
30, 46 and 47 MiB, against 46, 104 and 376. [The manual](../docs/architecture.md#bounded-state) has the peaks with a chain of every sender. What still grows is about 100 KiB of headers for each full chain.
A closing with a window of each of 60 senders peaks at 33 MiB.

In the simulator, senders with full windows and bodies of 16 to 256 KiB deliver the same bytes without a limit, with the default one, and with everything offloaded. The default offloads nothing.

| Members, senders | 4, 1 | 25, 3 | 25, 25 | 61, 1 | 61, 61 | 151, 30 |
| --- | --- | --- | --- | --- | --- | --- |
| Bytes in the first second | 40,637,435 | 8,849,637 | 8,935,484 | 2,883,947 | 3,377,480 | 2,624,509 |

The simulator does not price the copies. Two in seven of its schedules now run with a limit of 1 byte or 4 KiB. The tests of `node` passed once with every lock, answer and replayed object offloaded.

Real nodes ran `byzantine-abandon-locks.toml` at 300 bulletins/s, on 32 cores with a load average of 80 to 360. No node exceeded 181 MiB, before or after. At 25 members both builds passed.
At 61 the earlier build passed one run of three, with 7.3 cores, and this one none of five, with 2.9 to 5.9 cores: they refused publishes. Run side by side, both failed alike, except that only this build
had not recovered a minute after the load, on 1.4 cores. On an idle machine with 32 cores, at 3,000 bulletins/s and in turn, both passed three runs of three:
the p99 was 397 to 847 ms before and 210 to 245 ms after, and no node exceeded 183 MiB.

**Tests.** `TestLocksFitOneMemoryLimitUntilTheirDelivery`, `TestUnconfirmedLinksOfALargeGroupFitTheMemoryLimit` and `TestMemoryLimitLowersNoHonestThroughput` in `sim`,
`TestClosingOfFullWindowsTakesLittleMemory` in `history`, and those of `offload`.

**Cost.** The scratch file is one more copy of the excess on disk. The engine writes it under its mutex. If the write fails or [stalls](bug-F756-scratch-write-blocks-on-a-stalled-disk.md), the locks stay in memory.
A failed read fails the writer, and the recovery reads the lock from the log.

**What remains.**

- The buffers have separate limits. At 61 members they add up to about 290 MiB, by calculation: 80 to send, 60 to receive, 20 of deferred messages, 32 of blocks, 32 of writes, 20 of locks, 20 in a checkpoint and 25 for the rest.
  At 301 the deferred messages take 49 MiB. No test fills them all at once. Lower limits would need measurements of honest bulk traffic on idle hosts.
- A write that delivers all locks indexes them in memory. A crash before its checkpoint, or a hole below it, buffers its payloads too.
- The headers of a long run of small links are bounded only by 16,384 links for each sender.

**Review of the tests.** A tester found that `TestLocksFitOneMemoryLimitUntilTheirDelivery` wrote 4.7 GiB, and `TestAbandonedLinksShareOneMemoryLimit` 3.1 GiB. Their largest groups now need `-lock-all-senders`,
and each case writes about 1 GiB. Two tests of the limit now also require that the node keeps every lock. A group of 61 on one core lost its time as release 97a26c95 did, and both published within 5 s of getting their cores back.
With 8.3 cores, `byzantine-abandon-locks.toml` then passed once at 61 members and 300 bulletins/s: every publish got 201, and no node exceeded 182 MiB.

**Marked test.** In `TestLocksFitTheMemoryLimitWhileTheDiskIsFull`, a node of 301 without a scratch file retains 347 MiB for 64 faulty senders, and took 542 MiB for 100. A lagging node of 61 took 261 MiB for 59 senders.
The sum of all buffers still has no test: the simulator has no transport buffers, and shares messages between its hosts.
