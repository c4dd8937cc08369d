# F715: senders that replace their locks at one member after another

**Found by** a run of the [attack `root`](replaced-locks.md) in the simulator at the sizes and rates that had not been tried (K367). It is open, and not reproduced on real nodes.

**How it showed.** Each sender replaces a chain of 768 KiB every 200 ms, for about 7.5 s. These are the seconds for which an honest member is not current, with one seed:

| Members | Faulty senders | Uplinks | Seconds |
| --- | --- | --- | --- |
| 31 | 1, 4 | Unlimited | 0 |
| 61 | 1, 20 | Unlimited | 0 |
| 13 | 4 | Unlimited, 1 Gbit/s | 0 |
| 31 | 1 | 1 Gbit/s, 100 Mbit/s | 0 |
| 61 | 4 | 1 Gbit/s | 0 |
| 7 | 2 | 200 Mbit/s, 100 Mbit/s | 0 |
| 13 | 1 | 200 Mbit/s | 0 |
| 13 | 4 | 200 Mbit/s | 5.0 |
| 31 | 10 | 1 Gbit/s | 5.4 |

That is all the time after the first maximal lag, and concerns all honest members.

**Wrong guess.** The finishers' pushes fill the honest uplinks. Those had at most 40 ms of backlog, and limiting only them gave 0 s. Limiting only the liars' gave 5.2 s, so liars can do this on any network.

**Likely cause.** The liars' backlog delays their votes, so a finisher needs every honest member. It also gives those each new chain at different times, so they rarely hold the same lock. No fix was tried.

**Test.** `TestMembersStayCurrentWhileSendersReplaceTheirLocksInTurn`, which is expected to fail.
