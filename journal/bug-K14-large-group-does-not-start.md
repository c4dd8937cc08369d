# K14: 1,000 nodes on one machine never become ready

**Found by** the project's own runs: [the earlier work](large-groups-on-one-machine.md). **Partly fixed,** first in the simulator, then [with real processes](#real-processes), and then [at full size](#full-size).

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

## Full size

All runs of 1,000 nodes were alone on a machine with 32 cores and 125 GiB. Apart from the first, they used `thousand-steady.toml` with a timeout of 160 s. Each row is one run.

| Commit | All ready after | Load | Final phase: each member publishes, and then searches | Memory of the machine |
| --- | --- | --- | --- | --- |
| 770b5f1, unchanged scenario | Not within 60 s | | | 60 GiB by then |
| 770b5f1 | 110 s | No report | After 15 s all lost their time, and had not regained it when the run was stopped | 75 to 83 GiB, then 116 GiB within 25 s |
| 5548db1, with counters and profiles | 94 s | All 215 got 201; p99 5.9 s | Ended after 55 s. 433 nodes lost their time, for at most 5 s. | 87 to 90 GiB, then up to 103 GiB |
| 1a5b2f2, which passed every check | 73 s | All 215 got 201; p99 6.7 s | Ended after about 45 s. 4 nodes lost their time, and regained it. | 74 to 79 GiB, then up to 94 GiB |

**Reproduction.** 300 nodes on 3 or 4 shared cores, in a patched build with the timers of 1,000 members and counters of messages. The causes were measured there.
That they also caused the hang at 1,000 is inferred: that run had no counters, and the hang did not occur with the fixes.

| Cause | Evidence at 300 nodes | Fix |
| --- | --- | --- |
| A finisher has a random timer for each sender. With undelivered links of many senders, the first timer expires at all members together, as when the relay pauses for an overdue round. Each sends a block and a certificate directly to every peer, which delays the round further. | 94 such blocks in 10 s. Then no node had time for about 15 s. By calculation, one attempt by each of 1,000 members is 54 GB of certificates. | Busy hosts together make about one attempt in each relay timeout, and none while the round is overdue. An attempt confirms every due sender, so `f` faulty senders need no more attempts than one. |
| After its start, each node asks all peers for the last checkpoint before midnight, and again after a timeout. Once the day had a checkpoint, each peer read all 1,440 slots of that day. | 34% of the profile from the first checkpoint on | A search starts at the slot of its limit. Busy hosts start at most about two walks a second in total. |

The second fix alone did not help: the 94 blocks were counted with it. With both, the run of 1,000 with counters had no block of a finisher.

**Memory.** A connection keeps its TLS input buffer once a large message has arrived on it. Heap profiles at 1,000 nodes showed 29 to 41 MB of those in a node that had got one from most peers.
A certificate from every finisher would do that at every node, which fits the 33 GiB. No limit was changed, so a node that runs for long can still reach that size.

**Still open.** The figures are from 5548db1. At 1a5b2f2 the highest node had 117 MiB, with no change aimed at that. The unchanged scenario did not run with the fixes.

- The start misses its minute, with the processors saturated. The handshakes ended after about 30 s, the rejoins and the first term after 50 s, and time lapsed several times.
- `max_rss_mib` is 160, and the highest node had 323 MiB, against a median of 110. 74 nodes had to repeat their rejoin query while all others opened their streams, and they were the only large ones.
  Each answer then has 1,000 summaries, or 145 kB. Their heaps had 48 MB of receive buffers, those TLS buffers and about 60 MB of decoded answers. Those rejoins also took the last 40 s of the start. No fix was tried.
- Searches at all nodes cost `2n²` messages in each 20 s, and time can lapse meanwhile.
- Senders that relay for themselves have no common rate. With 130 nodes on 3 shared cores under `byzantine-unconfirmed-links.toml`, 1 of 311 bulletins got 201, with the old finisher and with the new.
  Both runs ended with about 60 direct blocks a second, probably from those senders.

**Tests.** `busy_finisher_test.go` in `catchup` and `sim`, and `TestLogReadsNoSlotBeyondTheLimit`. In the simulator, 101 busy members finish the links of 32 faulty senders in 0.64 s with one block. Before, that took as long, and 34 blocks.
`TestBusyHostWaitsForItsTurnToFetchPastCheckpoints` in `node` failed in 3 of 3 runs without the pacing of the walk.

**Cost,** only on busy hosts above 100 members. A link that the relay ignores waits about one relay timeout longer on average, and for an overdue round. The ready locks of an unreachable sender that only `k` members hold
wait `n/k` relay timeouts for an attempt. A node starts to fetch past days' checkpoints up to `n` seconds later.

## With one leader at a time

Three runs of `thousand-lying-sources.toml` on 32 cores with IFMA, with [the changes to the rounds](time-at-all-sizes.md) and a trace of each phase. None passed, and none gave a wrong answer.

| Run | Result |
| --- | --- |
| Before overlapping rounds and the rule for concurrent leaders | Ready after 56 s. No round failed while 333 sources lied, and about 60 lapses were logged in the 25 s of load. 91 of 145 publishes got 201, and 39 got 504: trusted time was 1.7 s wide. |
| Two runs with that rule, and a leader that overlapped its own rounds, beside other jobs | The first round began after 55 and 69 s, against 28 s, so neither was ready within 90 s. All nodes lost their time during the rejoin. |

An idle group's round takes about 1 s. Under load each of its four phases takes 1 to 3 s, and the opener once needed 6 s for its first 1,000 messages: it has one thread, and a thousandth of a saturated machine.
The rejoin's 1.6 million messages saturate it for about 10 s. So what remains needs a rejoin that is not all-to-all, or rounds whose opener does not handle each member's messages.

The last run also showed 230,000 pings from omitted members, probably for a round that had expired, and such a round taking the role of leader back. Neither happens any more, which no run of 1,000 has confirmed.

## Without IFMA, after the work on silent members

One traced run of the unchanged scenario at `720e17f2`, alone on 32 cores, with [fewer freeze queries](freeze-queries-on-busy-hosts.md). **The group was not ready within 90 s,** so no load was applied. It used 28 to 34 cores throughout.

| Seconds | What happened |
| --- | --- |
| 0 to 45 | Handshakes (19% of the run's profile), key tables (8%) and rosters (3%). Timers were 100 to 150 ms late. |
| 47 to 51 | The first round. Trusted time was 2.3 s wide. |
| 55 to 59 | The rejoin: 227,000 queries and 208,000 answers a second |
| 59 to 95 | Few blocks. Rounds began every 4 to 6 s, and each phase took 0.1 to 2.4 s. The median width varied from 0.1 to 3.8 s. A node needed 410 to 750 ms for `n` signatures, so few sent pings. |

Time messages took 20% of the profile. That is about 40 core-s for each round, or 17 µs for each of its 2.3 million signature checks, and so 10 of the 32 cores at all times. By the same figure a block's certificate takes 11 core-s.
The polls' certificates took about 4 cores more. With `f` lying sources, a round also needs the nonce and a timely reading of each of the other 667 members, so one starved process fails it:
with 301 members on 7 cores, rounds failed with all 301 readings present.

| Option | Why it was not built |
| --- | --- |
| Only a quorum and a margin verify the bundle and the echo certificate | By calculation it saves under a quarter, and nothing beside silent members. |
| Each member verifies a random part of the readings | A forged one must be missed by at most `f` of `2f+1`, so each would verify over half. |
| Serve time from the echo certificate, and verify the ready certificate on request | A node could serve a round that it cannot prove. |
| Pings on these hosts | 100,000 messages a second, at about 100 µs each, take another 10 cores. |

So the scenario needs certificates whose verification does not grow with the group, and a start without `n²` handshakes and rejoin messages. Both change the protocol. `TestLargeGroupStartsOnOverloadedHosts` is now expected to fail.
