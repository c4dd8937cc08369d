# F474, K329, K315: changes of relay that cannot help

**Found by** model-run measurements. With 20 of 61 members silent and an honest one paused for 200 of every 300 ms, the relay changed 40 times in 12 s.
On separate machines, 301 members refused 29 to 82% beside a faulty third. [Large groups](large-groups-without-slack.md) had further causes.

**Cause.** A member judged the relay by its own host. While `f` members do not vote, a cycle waits for the slowest honest one under any relay. The backoff forgot a stall after four fast
cycles, and the references ignored terms that ended in their warm-up. Faulty members that complain need only the least busy quarter of the honest ones.

## Options

| Option | Verdict |
| --- | --- |
| A member probes a quorum before it complains | `n²` messages, and members that answer probes but withhold votes defeat it. |
| The relay names the missing voters, or a late voter admits its pause | One paused honest voter beside `f` that claim to have voted looks the same as one faulty voter beside a faulty relay. |
| Double the timeout with each failed term | Every second relay of the liars, one draw in three, would keep twice the delay for its whole term. |
| **Tolerate what three terms in a row have shown, from a relay that sends heartbeats** | Chosen. All members see that evidence, and a paused relay gets nothing. |

The heartbeat is the relay's existing status message. A relay of the previous release sends none, and is judged as before.

## Rules

1. A relay whose cycle is late sends its status to all. Each one extends the cycle's deadline by the old stall limit, up to the *tolerance*. None leave on slow links.
2. The tolerance is 30 ms after the warm-up. In a large group it is 3.75 ms for each member above 64, and 300 ns for each byte of the recent blocks.
3. After three stalled terms it is twice the longest stall, at most a quarter of `block_lifetime`, for eight lifetimes. A term without such a stall ends it.
4. The mean cycle may use a quarter of it, and at least 12 ms. `RelayTimeout` includes none of this, so the voters' pauses and the finishers are as fast as before.
5. A member that has just regained time excused even a relay that sent nothing, for up to 30 s. With 301 members and a silent relay, that refused everything. It now waits a quarter of a lifetime for any message.
6. A late cycle also made each sender's step late. If the certificate arrived before the probe's reply, the sender then reported an omission. It no longer does.

## Results

Single runs of 61 nodes at 3,000 bulletins/s on a shared 32-core host, so the counts say more than the times.

| Step | Result |
| --- | --- |
| Rule 3 with a factor of 1.25 | 5 changes in `silent-and-pauses`. The paused member was still catching up when its next pause began, so two pauses merged. |
| A factor of 2 | 4 and 5 changes, of which one replaces the silent first relay. Two runs of 5 s had 4 and 7. In the last the host stalled, and relays sent no heartbeat in time. |
| 30 ms also in the warm-up | Three silent relays in a row added 230 ms in the simulator, against 197 without. Not kept. |
| A mean of 7.5 ms above the floor | `imitate-pauses` had 14 changes on a busy host: honest cycles of 12 to 20 ms exceeded the allowance of 11. |
| 12 ms | 4 changes and a p99 of 141 ms, on a quieter host. `slow-relay` had 66 ms and `marginal-relay` 103, without a change. |
| A rejected item that only silent voters could complete is retried at once | Five retries used up a sender's budget within 0.1 s, and it then waited 0.5 s. The cause of the rejections was the next row. Not kept, and not tried again. |
| A handover defers all links of a hidden certificate | It had kept only the first of one round. Voters with the others rejected the busiest senders for 0.2 s, in a third of the runs of `withhold-tickets` and `split-tickets`. |
| A new relay's first stamps allow 150 µs for each link | Its backlog misses the stamp after most changes. But a paused relay then cost 52 ms in the simulator, where 50 are allowed. Not kept. |

**Wrong guess.** The tolerance would belong in `RelayTimeout`. Faulty relays could then have raised the timeouts that protect against hidden certificates.

**Cost.** A faulty relay that runs can stall for 30 ms in place of 15, and keep a mean cycle of about 15 ms in place of 8. After four draws in a row, or if honest relays stall too,
it can stall for 0.5 s and keep a mean of 125 ms, for 16 s. At 301 members it can keep a mean of 0.25 to 0.85 s until it is challenged after a minute.

**What remains.** Faulty members still end an honest term with a quarter of the others if a cycle takes 30 ms longer, and each of their own terms costs 50 to 100 ms.
A relay that spends cycles on useless blocks is judged only by the senders' steps, so `false-rounds` keeps a term for seconds on a busy host.
Under `reject-victims` most blocks need two certificates, and the victims' witnesses replace honest relays. Bursts, and the discarded entries of a sender whose retries are used up, are unchanged.

**Tests.** `TestPausesOfNeededVotersReplaceNoRelay`, `stalls_test.go` and `TestLapseOfTimeExcusesNoRelayThatSendsNothing` in `election`, and the scenarios `silent-and-pauses` and `byzantine-imitate-pauses`.

**Marked test (K329).** In `TestFaultyMembersEndNoHonestTermAtAShortStall`, a pause of 50 ms at one voter ends an honest term while 20 of 61 members withhold their votes, and not while they vote.
With one seed, 35 ms sufficed and 30 did not, with or without their complaints. Bursts, the start of a flood (K314, K315) and liars beside crashes (K313) have no test: the first, K313 and K314 were not traced, and K315 needs 301 members.
