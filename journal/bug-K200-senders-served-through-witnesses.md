# K200: faulty members single out some senders

**Found by** reading the rules of the witnesses and of the tally. The permanent forms are fixed, and a delay remains. Times are in ms.

## A relay that serves senders only through some witnesses

It takes 31 complaints of 61 to end a term, and the liars add none. So a relay may ignore 30 honest members, as senders and as witnesses, if it serves the forwarded entries of the other 11.
The test has the 20 busiest senders as victims, with a usual p99 of 25.

| Witnesses get | p99 |
| --- | --- |
| The oldest entries with each submission | 1,400 after 1.5 s and 2,900 after 3 s. A full window has no submission, so each retry moved 32 KiB. Real nodes refused 12% of the load. |
| Also the oldest entries with each block, while one is overdue | 350, then 640. The locked ones took the 32 KiB. |
| Also the oldest unlocked entries, and the next ones at once after a lock | 190 to 330 |
| **One witness for each submission, which gets only unlocked entries. The first report asks two.** | 107 in the first second, and then 61 to 82 |

The witnesses' rates were the limit, and not the search for a good one. Each forwards 100 submissions or 0.5 MB a second, so the 11 carry 1,100 or 5.6 MB, and the victims' repetitions exceeded that.
These are the p99 of the second to fourth second, for one seed:

| Option | p99 |
| --- | --- |
| Two random witnesses | 151 to 360 |
| Keep two, four or six witnesses until one fails. This was the expected fix. | 80 to 485. It concentrates the load, and the time with witnesses lapses once nothing is late. |
| The same with eight times the rates | 52 to 178 |
| Two random witnesses with eight times the rates | 52 to 61. Rejected: the liars could then have honest witnesses send the relay 50,000 submissions a second. |
| Two random witnesses, whose rates are repaid every 3 and not 50 | 148 to 261 |
| One random witness, with that repayment | 75 to 79 |
| The same, and one or three witnesses for a late entry in place of two | 75 to 105, and 116 to 406 |

The first second had 215 in all of these, because a sender that was itself a witness asked nobody at its first report. Now each first report asks two peers, and the second asks all.
That also replaces the rule against a storm in large groups.

Once a witness was also charged for each entry that it forwards, random witnesses no longer sufficed: each repetition has all unlocked entries, and uses up the rates of the few that the relay serves.
These are the p99 of the second to fourth second, with a usual one of 27:

| Option | The 20 busiest victims | Every second sender | The 20 busiest, and only 10 witnesses |
| --- | --- | --- | --- |
| One random witness for each submission | 370 | 57 | 2,438 |
| One unlocked batch at a time, to one to four random witnesses (1.5 s) | 91 to 435 | 68 to 85 | 718 to 1,024 |
| The same, and keep a witness until its entry has no lock after four cycles | 89 | 77 | 262 |
| **Keep it until three blocks have omitted its entry. Then try six others, and those in turn.** | 68 | 58 | 444 |

The earlier attempt to keep witnesses lapsed once nothing was late. Now an overdue entry resumes it for five block lifetimes. In the last column, the busiest sender needs more than one witness's rate.
Other batch sizes, fewer candidates, and waiting for the delivery gave 149 to 980 there, without a trend. With message delays of up to 8, the first column is 1,379, and 1,290 to 1,595 with other sizes of a forward.
So on busy hosts this attack can still cause refusals.

**No rule for complaints can remove such a relay.** In one run a faulty relay ignores the direct submissions of 20 honest members. In another, 20 liars send an honest relay nothing, and act like those victims.
The other 21 see the same in both. An acknowledgment in the victims' votes does not help, since the relay has a quorum without them. So the victims need a path around the relay, which costs at least a hop and a detection.

Terms that rotate by rule give the liars a third of the time, where they now need a change to get a draw. A minimal term length that doubles with each claim gives them the same third.
If an accusation spends its accuser, ten liars can spend ten honest members, and the other ten then censor those. None was built.

**Fixed as [F611](bug-F611-held-bulk-batches.md).** A sender timed no flight of 32 KiB or more, so it reported only at its second repetition, after about 1 s. That probably explains the runs below with a first second of over 1,000.
A witness also allowed such an entry 0.5 s more.

Not built: choosing witnesses among the members that do not complain, of which the liars are then the majority; and a lower threshold, which lets the liars end honest terms.

## Voters that reject one sender

The liars vote first and reject the sender's items, which then need every honest vote. A tally closed after three to five times its time to a quorum, in every retry.
With two honest voters 30 slower than the others, the sender got nothing delivered in 10 s, under any relay and on its fallback.

| Option | Result |
| --- | --- |
| Wait until the block expires | An honest rejection needs a prompt retry, and looks the same. |
| Double the wait with each failure | Not built. It also slows the retries after honest rejections. |
| Wait as long as each missing voter usually takes | Not built. The liars can always vote late. |
| **Wait one relay timeout, as for silent liars** | With a pause of one honest host of up to 20 in every 200, the p99 fell from 62 to 41, against 33 with silent liars, and 40 complaints to none. With up to 60 it rose from 82 to 99, against 88. |
| **Learn from a vote that would have completed the failed item** | Twice the slow voters' delay for each bulletin: 80, 220 and 820 for 30, 100 and 400. The first takes 100, 480 and 1,960. |

The first version of that wait let a timeout above the block lifetime keep a tally without a quorum open, whose certificate was then invalid.

Each relay must learn that again. The witnesses see only a late sender beside fast cycles, so they blame honest relays, within their budget of changes.

## Three ways to have an honest relay blamed

Each made a witness complain in `TestFaultySenderHasNoHonestRelayBlamed`, and is fixed.

- A self-proposal whose round lay in the next term excluded the new relay, after the witnesses had forgotten it.
- One that arrived late excluded the relay for longer than the relay kept the last one that the voter had reported.
- A sender used up its budget of repetitions with obsolete entries, so the relay dropped the forwarded ones.

## Hidden stamps

A faulty relay can leave five hidden certificates for each sender, and show them one by one in the next term. `alternate-stamps` does that, and had the most refusals of [all behaviors](behaviors-at-61-members.md).

- **Fixed.** A voter rejects a sender for one timeout after the replacement of a lock. The relay retried in each cycle meanwhile, used up the sender's burst of six within 20, and went on without the links that voters lacked. Retries now wait from the third on.
- **Fixed.** The liars' own blocks had each node vote 500 times a second, and the honest nodes answer with up to 190 MB/s of locks. Such blocks are now admitted at the rate that honest members keep to.
- **Fixed.** Each stamp of a batch travelled with its payload, from the voters to the relay and back, at 122 KiB/s for each sender. [A handover](handover.md) now needs one such exchange for all stamps.
- **Not kept.** A burst of 12 sets of links. It doubles what a faulty sender can attach.

## Real nodes

61 nodes at 3,000/s, on virtual machines with 32 cores of an AMD EPYC, three runs of 4 to 6 s in turn. Each pair includes all changes up to it, so the parts of a gain are not separated.

| Behavior | Before | After | Changes in between |
| --- | --- | --- | --- |
| `serve-witnesses`, p99 | 425, 567, 214 | 133, 912, 113 | Witnesses, the wait for votes, the rate of blocks |
| `reject-victims`, p99 and changes of relay | 231, 140, 228; 6, 5, 6 | 279, 132, 93; 6, 5, 2 | The same |
| `alternate-stamps`, refusals of 11,988 | 1,759, 2,005, 413 | 644, 0, 0 | The rate of blocks, the pace of retries |
| `mixed`, p99 | 851, 107, 68 | 52, 81, 65 | The same |
| `starve-victims`, refusals of 17,897, on a starved host where the first pair did not finish | 136, 267 | 3, 0 | All, and others |

Earlier figures are from single runs of 6 to 8 s on a shared virtual machine with 32 cores, where a run without faults had a p99 of 128.

| Behavior | Result |
| --- | --- |
| `starve-victims`, before these fixes and that of [the probes](bug-F180-false-probe-replies.md) | 24% refused |
| The same, after them | 4% and 11% refused. The first two seconds have a p99 of 3 to 5 s, which the simulation does not show. The cause is not known. |
| `flood-relays`, before and after | 11 to 13 changes of relay, also of honest ones, and a p99 of 320 to 1,700. Not analyzed. |

**Tests,** in `internal/testkit/sim`. `TestRelayThatServesSendersOnlyThroughSomeWitnessesStarvesNone` requires 150 at first and 90 later, and is expected to fail 1.5 times the usual p99.
`TestHiddenStampsDelayASenderOnlyBriefly` requires 500 and three blocks.

## A censor after a run of changes

Four changes for which a witness has no cause of its own use up its budget, and it then complains once in 10 s. The `f` victims of a censor are too few to end its term.
The earlier test's changes were never charged to that budget, so it passed. With changes that are charged, the test fails at 3fc6f7eb too. No fix has been tried.
