# K14: 1,000 nodes on one machine never become ready

**Found by** the project's own runs: [the earlier work](large-groups-on-one-machine.md). **Partly fixed,** first in the simulator, and then [with real processes](#real-processes).

**Reproduction.** 301 simulated members, each of which needs 7 to 9 ms to send a message and runs its timers late meanwhile. A message to all peers then takes as long as
is estimated for 1,000 nodes on 32 cores. That gave the known symptoms: time lapsed and the relay changed every 12 s or so, and only some members became ready.

**Cause.** Members regain time up to a round apart. The first ones found a relay or voters without time, and all reacted at once, each with messages to all peers. Those caused the next lapse.

| Reaction | For one `block_lifetime` after a lapse, above 100 members |
| --- | --- |
| Complaints and claims of omission, and so a new term | No delay counts against a relay that is reachable and not exposed. |
| Senders relayed for themselves, and asked every voter for its locks | A sender repeats its entries only to the relay. |
| Every finisher's timer had expired | The timers start again. |
| The lag poll asked all peers until replies came | Its first sample has as long to reply as later ones: a quarter of the maximal lag. |

A reply with locks holds certificates, so `n²` of them may explain the memory too. That is a guess: memory is not simulated.

**Result.** Time until every member had opened its stream, for three seeds:

| Cost of a message | Before, stopped at 96 s | After |
| --- | --- | --- |
| 7 ms | 40 s, not yet, 40 s | 72 s, 68 s, 40 s |
| 8 ms | None. 57, 113 and 73 members had. | 92 s, 56 s, 104 s |
| 9 ms | Not run | 128 s, not yet at 168 s, 148 s |

So one start became slower, and most now end. **Time still lapses** from 8 ms on, since one round takes its opener nearly as long as it is valid, and from 13 ms on no round succeeds.
That needs rounds whose opener does not handle every member's messages, which were not built.

**Failed attempt.** Limiting only the requests for locks, or only those and the poll, changed little: the terms alone kept the loop going.

**Tests.** `TestRelayThatRegainsTimeLastCausesNoMessagesToAll` in `sim`, and `time_lapse_test.go` in `election` and `catchup`. `TestLargeGroupStartsOnOverloadedHosts` shows what remains, with 101 members.

**Cost.** Above 100 members, a faulty relay that is in office after a lapse stays up to 10 s longer, and a hidden link is finished that much later. With silent members, a node is live up to 2.5 s later after an outage.

## Real processes

**Reproduction.** 130 nodes on one core of a shared machine, with their data in memory. A patched build gave them the timers of 1,000 members, checked each signature three times, and
added 30,000 multiplications to each message. The aim was the times measured at 1,000 nodes on 32 cores: 2 s for a message between all pairs, and 1.2 s for a round. Work that does not grow with
the group weighs four times too much there, and work that grows with `n³` far too little. Samples of peers, and the harness's probes, were scaled down.
Before these changes, the group lost its time for good after 72 s, and was not ready after 120 s.

**Causes**, from profiles and counts of messages. The first two are younger than 84cf6bb.

| Cause | Evidence | Fix |
| --- | --- | --- |
| The opening entries are confirmed late, so each node [reviews](bug-F10-supplier-strips-certificates.md) all `n` of them with 100 peers. A search that times out starts again. | 40% of a profile. By calculation 10⁸ reads of a link at 1,000 members. | The first entry of a chain needs no review. Busy hosts start two reviews a second in total. |
| The scrub takes 1% of a core at each node, and each node asks every peer for earlier rounds. | The scrub had 11% of that profile, and would take 10 of 32 cores. | Both are paced in the same way. |
| Blocks keep all nodes runnable, so a round's opener gets an equal share of the processors. The relay paused for an overdue round only after a block of over 2.4 s. | Rounds took 4 to 8 s. | On a busy host it always pauses, and senders do not count that time. |
| Senders that wait behind the other opening entries claim omission, and the change of relay costs `n²` messages. | Six claims, a change and a lapse, in a harsher set-up | A busy host blames no relay for three block lifetimes after its start or a lapse. |
| A complete answer asks all peers. When all nodes do that, time lapses, which discarded the replies, so all asked again. | 15,000 to 30,000 requests in each 8 s until the run was stopped, in that set-up | Replies outlast a lapse. A busy host spreads the requests, and sends none while the round is overdue. |
| Each node reports its start and each lapse to all peers. | By the code | A busy host reports its start after a random delay, and a lapse once it has lasted `max_round_age`. |
| Each sender returned the echo certificate of its opening entry to the relay. | 6 kB each, and by calculation 45 MB or more for the relay of 1,000 | It does so only on request. |

**Result.** The load was 60 bulletins in 10 s. The runs are single ones, beside other jobs. No run had a change of relay, and every check but availability passed.

| Build | All ready after, s | Got 201 | Got 429 | Got 504 |
| --- | --- | --- | --- | --- |
| Before | Never | | | |
| After | 54, 67, 66, 64 | 52, 32, 56, 52 | 8, 10, 4, 5 | 0, 18, 0, 3 |
| After, without the relay's pause | 72, 60 | 4, 46 | 14, 8 | 42, 6 |

In the four runs, at most one node lost its time under the load. In one of the two without the pause, 122 did.

**Still open.** Time lapses once or twice during the start, at the rejoin's and the first term's `n²` messages, and once when the harness searches at all nodes together. Those lapses now end. A bulletin takes 7 to 10 s, so some are refused (K27).
A sender whose opening entry reaches the relay before that knows its role probably waits for its retry: some were ready 8 to 20 s after the others.
`TestLargeGroupStartsOnOverloadedHosts` still fails, since its opener never gets more than its share: a round then takes over half of its validity.

**Memory.** The highest node had 65 and 75 MiB in two runs, and 86 before. Its live heap was about 10 MiB, half of it tables of a bounded size. A profile showed about 10 kB of heap for each peer, beside the stacks, and nothing that grew with time.
No limit was changed. That does not show what 1,000 nodes need.

**Wrong guesses.** With their own timers, 130 nodes on one core collapse in the handshakes, whose timeout is a tenth of that at 1,000. Shortening all timers in place of adding work gave too much weight to the idle nodes' timers and polls.
The estimate of a busy host changed between 24 and 1,135 ms from one round to the next, so that verdict now lasts a minute.

**Tests.** `busy_host_test.go` in `node` and `relay`, `large_group_test.go` in `sender`, `time_lapse_test.go` in `catchup` and `election`, and `TestLateFirstOpeningIsNotSuspect`. They test each rule alone. None starts a group.

**Cost,** only on busy hosts above 100 members. Blocks wait for overdue rounds. A complete answer takes up to 3 s longer, and waits for them too. A faulty relay stays up to 30 s after a start or a lapse. The fault margin shows a lapse up to 10 s late.
At 1,000 members the scrub is 20 times slower, and a node reviews about 23 late links in 500 s, which delays their move to `archive_dir`.
