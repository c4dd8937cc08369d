# Hidden stamps, and what a faulty relay leaves behind

**Problem.** At 61 members and 3,000 bulletins/s, `alternate-stamps` had a p99 of 1.0 to 1.7 s with refusals, and `repeat-echoes` of 0.4 to 2.4 s, against 50 ms without faults (K200).
Times are in ms. The real runs shared 32 cores with other work, so their counts say more than their latencies.

## The trace

| Question | Answer |
| --- | --- |
| When is the faulty relay noticed? | `alternate-stamps` sends no certificate, and fails within 100. `repeat-echoes` has timely cycles, and lasted 200 to 400, until most senders had a late batch of their own. |
| What delays honest senders afterwards? | Each revealed certificate failed a block of the next relay. With `f` silent, a rejected item waits one relay timeout for their votes. The voter then paused for another, and the retry had the payloads attached. Honest senders' items still failed 4 s later. |
| What do the liars' own chains cost? | 190 votes a second at each node, about twice those for the relay. Three quarters of what remained under a lower price went to two liars: the previous relay, and the one with the lowest next ticket. |
| What else? | Voters answered each block of a faulty relay with all their locks: 110 MB in 200. A new relay attached 800 kB of locks that every voter had. |

The machine carries about 4.5 MB/s in full blocks, and the load is 1.8. So each stall is followed by one of two thirds its length, and any waste in it raises the processor delay, and thus every timeout.

## The rules

**A handover reserves chains for the new relay.** After its first item of a sender, a voter defers that sender's certificates from earlier relays, unless the new one supplies them.
It echoes for no finisher, and does not pause after a replacement. The relay defers too while its item is in flight, and gives up a first attempt soon after a quorum has voted.
The rule only postpones adoptions and echoes, so the model of safety covers it. In `model/progress`:

| Hidden certificates | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Ticks until a delivery, before | 8 | 23 | 33 | 63 | 73 |
| In a handover | 6 | 7 | 7 | 7 | 7 |

With three certificates, leaving out one part gives 9 (the voters' deferral), 11 (the relay's), 10 (finishers) and 15 (the pause).
In the simulator, five hidden certificates now cost three blocks for a bulletin of any size. With 61 members under load and a faulty term of 150, the slowest bulletin took 277 in place of 348.

**A relay fails if three further certificates leave the locks of more than `f` senders unconfirmed.** That counts certificates, so a busy host neither causes nor delays it.
The faulty senders are too few to have an honest relay blamed. A new relay gets twice as many for the locks that it inherits.

**The relay attaches another relay's lock only on evidence:** its sender has submitted it, or a link has failed. A lock that its sender has certified waits until it is old enough for another echo, and no item waits for its votes.

**A voter sends a proposer the same locks once in a handover time,** and none for a fresh link of a member that may not propose one.

**A sender's own block from before the end of a handover does not exclude the relay.** In a stall, a sender began to relay for itself just before the change, and then returned to the new relay.
Its block reached some voters in the new term, so they rejected that relay's items for 1.5 s, and the witnesses excused it. Two senders waited 3 and 4.5 s, with refusals.

The price of the liars' blocks now follows the real cycle, also for the previous and the next relay: see [the budgets](../docs/dissemination.md#budgets-for-peers).

## Options

| Option | Verdict |
| --- | --- |
| Only the relay proposes fresh links | Not built. On slow links no witness can judge the relay, so a censor would stay, and the promise that an omitted sender relays for itself would go. Ignoring all self-proposals gave a p50 of 35 between the changes, against 48 with the final rules. |
| A voter serves a sender's own proposals only after it has seen the relay omit them | Not built. One voter that serves a liar rejects the relay's links, which shows all others an omission. A faulty term provides that voter. |
| A voter echoes a second stamp only if its first echo was late | Fails by reasoning. An honest relay can miss its stamp with `f` timely echoes, and needs those voters again. |
| A second stamp needs a certificate of the first block | A liar adds its own rejection to one. `empty-certificates` does that. |
| A lock binds only after a ready vote | The liar asks for that vote. |
| Links that name a known payload | Needs another protocol. The locks now travel once in each direction. |
| Start the wait for a confirmation at the proposal | It would catch `empty-certificates` about 60 sooner, but not a relay that proposes nothing, and would blame one that misses several stamps. |

## Wrong guesses

- **The relay's pause between retries is harmless in a handover.** It kept 40 senders waiting for 60, and failed the test of three silent relays.
- **The relay can wait a finishing timeout for any self-certified lock.** Between continents the members were then not live for 10 s of 20. The wait is at most a sixteenth of the maximal lag.
- **The handover can last four relay timeouts.** On a starved host that was 26 s without finishers. It is at most a quarter of the maximal lag.

## Result

Runs of 10 s with the data in memory, on a machine with a load of 40 to 110 from other work, where `steady` had a p99 of 58 and 189. No comparison in turn was possible.

| Behavior | p99 before, on a quiet machine | With most rules | With all |
| --- | --- | --- | --- |
| `alternate-stamps` | 1,031, 1,674 | 138 (6 s), 491, and 750 with 91 refusals | 1,591 |
| `repeat-echoes` | 426, 697, 2,438 | 273 (8 s), 356 (6 s), 380, 622, and 1,934 with 104 refusals | 510 |
| `unconfirmed-links` | 281, 410, 549 | 140 | |
| `abandon-locks` | 286, 567 | 135 | |
| `withhold-confirmations` | 179, 551, 739 | 111 (6 s), 158 | |
| `empty-certificates`, 5 to 10 s | | From 270. Four of eight runs had refusals, one of 39%. | 187, 1,994 |

The last column adds the rule for a sender's late block, and a correction: the handover had deferred only the first link of a hidden round. Its four runs had no refusal.
The slow runs had 4 to 7 changes of relay and a busy host. On this machine, `alternate-stamps` refused 74% in one run of 5 s before these rules.

## What remains

The target of twice the usual p99 is missed.

A sender that begins to relay for itself stays with that for 10 s, even under an honest relay. It shares that rate with the liars, got one block in 500, and refused bulletins.
It now [returns once the relay serves it](bug-F860-sender-stays-with-self-relaying.md).

The strongest liar sends timely certificates of nothing, so only the senders notice it: 150 to 250 for each faulty term, and the liars win a third of the draws.
One such term delays more than 1% of the bulletins of 10 s. Faulty senders can also use their legal rate, which no rule on certificates affects.
