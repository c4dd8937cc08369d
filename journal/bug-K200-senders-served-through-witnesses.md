# K200: faulty members single out some senders

**Found by** reading the rules of the witnesses and of the tally. The permanent forms are fixed, and a delay remains. Times are in ms.

## A relay that serves senders only through some witnesses

It takes 31 complaints of 61 to end a term, and the liars add none. So a relay may ignore 30 honest members, as senders and as witnesses, if it serves the forwarded entries of the other 11.
The test has the 20 busiest senders as victims, with a usual p99 of 25.

| Witnesses get | p99 |
| --- | --- |
| The oldest entries with each submission | 1,400 after 1.5 s and 2,900 after 3 s. A full window has no submission, so each retry moved 32 KiB. Real nodes refused 12% of the load. |
| Also the oldest entries with each block, while one is overdue | 350, then 640. The locked ones took the 32 KiB. |
| **Also the oldest unlocked entries, and the next ones at once after a lock** | 190 to 330 |

Not built: choosing witnesses among the members that do not complain, of which the liars are then the majority; and a lower threshold, which lets the liars end honest terms.

## Voters that reject one sender

The liars vote first and reject the sender's items, which then need every honest vote. A tally closed after three to five times its time to a quorum, in every retry.
With two honest voters 30 slower than the others, the sender got nothing delivered in 10 s, under any relay and on its fallback.

| Option | Result |
| --- | --- |
| Wait until the block expires | An honest rejection needs a prompt retry, and looks the same. |
| Double the wait with each failure | Not built. It also slows the retries after honest rejections. |
| Wait as long as each missing voter usually takes | Not built. The liars can always vote late. |
| **Learn from a vote that would have completed the failed item** | Twice the slow voters' delay for each bulletin: 80, 220 and 820 for 30, 100 and 400. The first takes 100, 480 and 1,960. |

Each relay must learn that again. The witnesses see only a late sender beside fast cycles, so they blame honest relays, within their budget of changes.

## Three ways to have an honest relay blamed

Each made a witness complain in `TestFaultySenderHasNoHonestRelayBlamed`, and is fixed.

- A self-proposal whose round lay in the next term excluded the new relay, after the witnesses had forgotten it.
- One that arrived late excluded the relay for longer than the relay kept the last one that the voter had reported.
- A sender used up its budget of repetitions with obsolete entries, so the relay dropped the forwarded ones.

## Real nodes

61 nodes at 3,000/s, in single runs of 6 to 8 s on a shared virtual machine with 32 cores, where a run without faults had a p99 of 128.

| Behavior | Result |
| --- | --- |
| `starve-victims`, before these fixes and that of [the probes](bug-F180-false-probe-replies.md) | 24% refused |
| The same, after them | 4% and 11% refused. The first two seconds have a p99 of 3 to 5 s, which the simulation does not show. The cause is not known. |
| `flood-relays`, before and after | 11 to 13 changes of relay, also of honest ones, and a p99 of 320 to 1,700. Not analyzed. |

**Test.** `TestRelayThatServesSendersOnlyThroughSomeWitnessesStarvesNone` in `internal/testkit/sim` requires 400, and is expected to fail 1.5 times the usual p99.

## A censor after a run of changes

Four changes for which a witness has no cause of its own use up its budget, and it then complains once in 10 s. The `f` victims of a censor are too few to end its term.
The earlier test's changes were never charged to that budget, so it passed. With changes that are charged, the test fails at 3fc6f7eb too. No fix has been tried.
