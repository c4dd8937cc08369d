# The model and the simulator

The problem: the rejoin rules were reviewed but not proved, and their failures need several rare faults in a row.
`docs/testing.md` describes the two tools. This entry records how they were chosen and what they found.

## What the model showed

- **No fork or deadlock in the rules**, within the bounds.
- **One wipe at n=4 proves nothing about rejoin.** The first mutation table used one wipe, and nine rejoin mutations
  survived an exhaustive search. Two quorums of four share two voters, so the group is safe after one wipe even with no
  rejoin at all. Two wipes cost 6.3 million states; omitting restarts that keep the disk cut that to 0.96 million.
- **An ambiguous clause.** "Echo locks belong to one incarnation" was first modeled by incarnation number. A random
  execution at n=7 deadlocked: a rejoining voter merged an echo lock under another opening entry of the same
  number. Locks must conflict by the opening entry's digest. The product already did so; the misreading is now a mutation.
- **Random walks are weak for rejoin.** With 20,000 walks in each of six configurations, counting late answers was never
  caught, and keeping one of two conflicting locks was caught once. The exhaustive search catches the latter in about a second.

## Making the simulator able to fail

The first version passed 59,999 of 60,000 schedules, which said little. To measure it, 21 defects were put into
`internal/broadcast`, one at a time, with 4,000 schedules each.

| Checker | Rejoin defects caught, of 6 | All defects caught, of 21 |
| --- | --- | --- |
| Forks only (counting faulty members as accepting everything) | 0 | 11 |
| Plus echo uniqueness, and "a rejoin restores every lock that a certificate rests on" | 5 | 18 |

A fork needs two or more faulty rejoins and a well-timed equivocation. The invariant fails at the first. The sixth rejoin
defect, a wait that is too short, showed (3 times in 4,000) only once the relay held a vote over the voter's wipe on purpose.
Four defects fail at most about once in 4,000 schedules: one answer too few, never releasing a lock, releasing a lock on
the chain, and no resubmission of locks. A scenario or a direct test catches each of them.

## Findings in the product

| # | Found by | Cause | Fix and regression test |
| --- | --- | --- | --- |
| 1 | Review; then 1 of 60,000 schedules | A sender examined the refusals of its peers but not of its own voter. If only that voter had promised another opening entry and `f` members did not vote, it never published again. | It examines its own state too. `TestSenderReopensAboveItsOwnPromise` |
| 2 | Review | A delayed duplicate of a rejoin query could reach a peer's next, wiped process, whose lock reply then replaced the earlier process's answer. That loses a lock within the fault bound. | Answers and replies carry a process id. `TestRejoinIgnoresReplyOfLaterProcess` |
| 3 | Review; then 21 of 2,519 schedules | "Keep both conflicting locks" has no bound. A sender can sign any number of stamps, a liar can report them all, and later rejoins fetch them one at a time. | Keep one proof of the fork and abstain (below). `TestVoterMergesAtRejoin`, and the check `bounded state` |
| 4 | Review | Any member can derive valid certificates from one that it sees, by replacing its own vote. Three of them evicted the echo certificate that a ready entry names, so voters rejected an honest entry. | Only a block's relay may send its certificate, other relays displace nothing, and a supplied link pins its certificate. `TestOtherCertificatesDoNotDisplaceTheNamedOne` |
| 5 | A scenario | A ready entry could reach the relay before the relay had verified its own echo certificate, and was discarded. | The relay waits for the verdict (fixed independently at the same time). `TestHealthyGroupNeedsNoRetry` |
| 6 | The slowest convergence, 26 s | A relay withheld a subject from some voters. Each change of term postponed the retry that supplies it, and doubled the timeout. | The sender supplies its chain once in each later term. |
| 7 | The slowest convergence, 58 s | Slow syncs inflated the mean latency, and so every timeout, and an idle node took no new samples. | The timeout is at most two block lifetimes. The slowest of 40,000 schedules fell to 7.2 s. |

The regressions are direct tests and not seeds, because any change to a state machine gives a seed another schedule.
Findings 6 and 7 have no test of their own: they show in the slowest convergence that `TestSchedules` logs.

Options for finding 3:

| Option | Verdict |
| --- | --- |
| Keep two locks and drop the rest | Unsafe. A delivery can remove the conflict while a dropped lock is the certified one. |
| Limit the locks per answer | An honest peer can exceed any limit by merging, and its answer may be needed for the quorum. |
| Block a sender for good on any proof of two stamps | Safe and simplest, but one restored VM snapshot would block a member until the roster changes. |
| Abstain only after a start or a rejoin with such a proof, until a later incarnation is delivered | Chosen, and added to the model. A sender that is repaired before more than `f` nodes restart recovers. |

## Known and not fixed

- Faulty members plus one honest complaint advance the relay term, and short terms lengthen the timeouts.

## One million schedules

At commit `f01928f`, with all of the fixes above, seeds 0 to 999,999 passed: 2.63 billion events and 38.5 million delivered
links. The slowest convergence took 10.6 simulated seconds. The run took 96 CPU minutes, and 14 minutes of wall time with
`GOMAXPROCS=12` at `nice -n 19` on a busy 32-core AMD EPYC machine.

Certificates then began to travel with the next block. With the simulator adapted to that, seeds 0 to 99,999 passed.

## 1,000 members

The simulator had sets of 32 members, and work that did not show at 10: a scan of all hosts for each message, of all locks for each accepted entry, and of
all streams after each input. Those are now indexed or rotated. 600 schedules take 1.29 s against 1.24 s before, with 5% more events. The draws changed, so seeds
have other schedules; seeds 0 to 59,999 passed.

Seeds 0 to 2 passed at 16, 61, 301 and 1,000 members, with 0 and with `f` faulty, and seeds 1 to 16 at 61 with 20 faulty. None showed a protocol defect.
The profiles showed three costs in the product:

| Cost | Fix | Before | After | Test |
| --- | --- | --- | --- | --- |
| Each entry of a block scanned the `q` votes, and each link sorted `2q` bounds. That was a third of the run at 301 members. | A certificate computes the stamp of its unanimous entries once. | 3.6 ms (3.0-3.9) for 100 entries at 1,000 members; 0.11 ms at 61 | 0.16 ms (0.14-0.17); 0.047 ms | `BenchmarkStampsOfCertificate` |
| Each request for a term sorted all `n` requests twice. | It sorts only when the result changes. | 33 ms (29-35) for one change at each of 1,000 nodes | 1.7 ms (1.3-1.7) | `BenchmarkTermChange` |
| During a rejoin, each reply to a fetch merged all answers again, and liars cause fetches with false claims. | Only a reply that delivered does. | 88 of 408 s of the run with 333 faulty | No pass for an empty reply | `TestEmptyReplyStartsNoPassOverTheAnswers` |

The benchmarks ran three times each, on a busy 32-core AMD EPYC machine.

A wrong guess was that messages for each bulletin would grow with the group. They stay near 16 from 301 members on, because the least time between blocks grows with `n`.
What still costs `n²` messages is outside the steady state:

- A change of term: 90,000 messages at 301 members. With 100 faulty and two crashed nodes there is no quorum of votes until those have rejoined, and the
  group sent 10 to 13 changes' worth in that time in two of three runs.
- A stall, in which every sender supplies its chain to all and asks all for their locks: up to 8 GB of supplies in 13 s at 301 members.
- A cold start with liars, each of which is asked for its false tips at each timeout: up to 1.5 million lock requests at 1,000 members. All honest nodes
  could publish after 13.7 to 14.1 simulated seconds, against 11.8 without faults. 10 of those are the rejoin wait.

## Why a million schedules missed A1

The convergence check **exempted** a faulty sender's link whose only copies were on lost disks. That is A1 exactly: the check had been
fitted to what the design could do, and the promise had not. The adversary was also too weak to make the case on purpose. Its blocks had
one entry, so no opening entry shared a block with a ready entry. It showed a certificate to a random member whose links were up, and no
wipe was aimed at that member. No host ever stayed down. An invalid certificate was dropped in silence, whoever sent it, which hid A12.

Now the exemption is gone, and `concealer.go` plays the attack in the random schedules and in `totality_test.go`. As with the rejoin, an
invariant finds the cause sooner than the final check: `confirmation` fails at the first delivery that too few disks hold.

| Case | On f8b9345, with the same script and no exemption | Now |
| --- | --- | --- |
| Opening entry or two stamps; wipe or permanent stop | All four: a node does not deliver the link within 90 s | Pass, also with a hidden confirmation |
| Invalid votes (A12) | `no false blame` within 2 ms | Pass |
| A crash during each opening, for 3 minutes (A13) | The voters hold 64 opening links | At most 16, and the sender publishes again |

The first script for A12 passed on f8b9345. The relay's own batch came first, so the bad certificate went to nobody, and the relay then
ignored both liars for a minute. The script now has only other senders. A11 has no run on f8b9345, whose engine has no input for a suspend.

Each new check was tried against a defect, put in by hand: delivering on a ready certificate, counting a poll's reply at once, dating a
confirmation 20 ms early, and sending a certificate before its verdict. Each failed 20 or more of the first 300 schedules, where a run stops.
Seeds 0 to 29,999 then passed, and after the two fixes below seeds 30,000 to 37,999. The slowest convergence was 35 s, against 10.6 s before the new election.

Wipes and holders move between members during a schedule. Byzantine behavior does not: a key that was once faulty can sign votes for any later block.

## Tests of the roles

Review of the split core found two defects, both in the `Finisher`. It scanned the senders from index 0 and made one attempt in each period, so
20 faulty senders with low indexes took every attempt for a whole minute's test. And it pushed all certified links in one message, which can be
almost two windows, while the transport's limit is sized for one.

A script then disabled each condition, call and assignment to a field in turn, and ran only that package's tests. A run that took 6 s counted as
detected, which a busy machine may have caused for a few.

| Packages | Mutations | Undetected at first | After more tests |
| --- | --- | --- | --- |
| `voter`, `catchup`, `rejoin`, `pool`, `commit`, `chain` | 601 | 69 | 25 |
| `election`, `sender`, `relay` | 480 | not measured on this code | 72 |

Most of the 25 are conditions that another implies, or that only save work. The 72 include tuning rules that need a benchmark. The most serious gap was that no test of
`voter` noticed when certifying a link dropped the locks above it.

Measured with the first version of the drawn relay, in simulated time:

- Silent relays that draw and win in a row, at 61 members: 4 cost 0.5 s, 6 cost 1.9 s and 8 cost 7.6 s. With 10, the batch outlived its 10 s stamp width.
- After a drop to 1 MB/s, 10 members changed the relay 13 times in 10 s and 4 times in the next 10 s, without a retry. The ranked design made no change.

## Bounds, faults and checks

As built at `dea746a49`.

### The model

Four packages model one sender's chain, since senders are independent. The scheduler stands for the network and the proposers, and Byzantine
members complete any quorum. Each package checks its properties in every reachable state, and lists *mutations*, each of which drops
or misreads one rule. A test requires a violation for each mutation, and `-v` prints the counterexamples.

| Package | Covers | Properties |
| --- | --- | --- |
| `model` | Echoes, locks, readies, complete answers, rejoin, seals and the upgrade, with power losses, wipes and rollbacks | All deliveries lie on one chain. No round certifies two conflicting links. Any `q` answers, and any prepared closing, include every delivered link. If the liars fall silent and further voters stop within the fault bound, the others finish or outrank every lock, deliver whatever any node has, and can all restart at once or close the epoch. |
| `model/stamps` | The times in votes, with inexact clocks | A link exists by the end of its interval, and has no certificate before the start. No complete answer for a time from its release time on omits it. |
| `model/sender` | Openings, batches and drops, with a Byzantine relay and a sender that loses its disk | No false equivocation, no id delivered twice, no dropped batch delivered, and no deadlock. |
| `model/progress` | Privilege, young locks and the pause after a replacement, with an *active* liar that hides certificates | An honest sender gets a delivery, and a lock is finished or outranked, within one finishing timeout and two attempts for each hidden certificate, plus one. A finisher also waits once for each. |
| `model/poll` | A collected poll with a faulty collector, wipes, seals and outranked locks | A certificate covers every delivery before its nonce. An outranked lock prevents no signature. |

| Package | Exhaustive bounds | States | With `-deep` |
| --- | --- | --- | --- |
| `model` | n = 4 or 5, up to 3 links or 3 rounds; one liar, or two wipes | 1.3 million | Also n = 6 and 7, 3 links in 3 rounds, and more faults at once: 14 million more |
| `model/stamps` | n = 4, 2 links, 4 ticks | 72,000 | |
| `model/sender` | 6 signed entries | 56,000 | 8 entries: 2.4 million |
| `model/progress` | n = 4, 3 hidden certificates | 215,000 | 5 certificates: 2.2 million more |
| `model/poll` | n = 4, one height | 518,000 | |

`model` also runs 9,000 random executions, or 900,000 with `-deep`, at n = 4, 6, 7 and 8, with 4 links, 6 rounds and 8 wipes or rollbacks.
`TestProductVotersFollowTheModel` replays 1,200 more, or 120,000, on package `voter`. After each step it compares the verdicts, refusals too, the locks with
their rounds, and the complete answer. Seals, the timing of a rejoin, and the limits on proposers are not compared.

The models omit the window, rate limits and the choice of the relay. `model/progress` assumes that a rejected sender tries again at once, and a finisher after the finishing timeout. All assume
a fixed set of Byzantine members: one whose key is stolen later can sign old blocks, so it counts among the `f` in earlier rejoins too.
Their tests are excluded under `-race`.

### The simulator

A seed determines the group (1 to 10 members, mostly 4 to 7, and 25 for one seed in 50), the latencies, the load, the faulty members and a random
subset of the faults. A schedule injects faults for 3 to 18 block lifetimes, and then repairs the hosts and links. In half of
the schedules the faulty members stay active after that. A failure prints its replay command. A seed replays exactly
on the same code; a change to a state machine or to the simulator gives it another schedule.

| Fault | Forms |
| --- | --- |
| Network | Delay, reordering, loss, duplication, delivery to a later process, two-way and one-way partitions, single cut links |
| Host | Pause, suspend, crash with the write in progress kept or lost, power loss of the whole group, slow disk, wipe, rollback to a backup |
| Clock | Counters at the drift bound, and beyond it on faulty members; silent, wide and false sources |
| Sender | Two hosts with one key; conflicting batches, stamps and opening entries; backdated, reused and future rounds; floods at and beyond the window |
| Sender and relay | Shows an echo or confirmation certificate, at once or late, to one member that can send nothing and is then wiped or stopped for good. The echo of a rival keeps the others from rebuilding it. |
| Relay | Censors, serves part of the group, delays, restamps the entries of others, hides certificates, confirms false rounds, holds a vote until after the voter's wipe |
| Voter | Accepts or rejects everything, reports extreme times, signs invalidly, derives other certificates from one that it sees |
| Peer | Replays messages and old entries; claims false heads, locks and terms; hides its state or floods tips in a rejoin; supplies gaps and wrong certificates |

| Check | Fails when |
| --- | --- |
| `agreement` | Two conflicting links are delivered, or *could* be confirmed from the honest votes sent plus all faulty members |
| `echo uniqueness`, `rank` | Conflicting links could be echoed in one round, or a rival in or after the round for which a link could be confirmed |
| `durability` | After a write or a rejoin, a node lacks the lock of a link that is confirmed with its vote |
| `sync before vote` | A ready vote leaves before its lock, of that round or a later one, is on disk |
| `confirmation` | A link is delivered before a quorum, counting the faulty members, has stored it |
| `completeness` | A node is complete through a time by which an honest node had delivered a link that its disk lacks |
| `release time` | A link's release time ends before a quorum, counting the faulty members, held it, in a group of up to 10 |
| `block lifetime` | A node votes outside a block's lifetime |
| `order`, `evidence` | A delivery has a gap, no payload or no valid certificate, or a node publishes without knowing all of its earlier bulletins |
| `outcome` | A batch is both reported as dropped and delivered |
| `deadline` | An honest sender's delivered interval ends after its batch's deadline. `TestSchedulesWithDeadlines` runs such batches (`-deadline-seed-count`). |
| `true time` | A served interval or a bulletin's interval misses the true time |
| `round agreement` | Two honest nodes have different intervals for one round |
| `no false equivocation`, `no false verdict` | An honest node accuses an honest sender, source or counter |
| `no false blame` | An honest relay sends a certificate with an invalid vote |
| `bounded state` | A node's locks for one sender exceed the window |
| `encoding`, `no panic` | An honest message does not decode, or a state machine panics |
| `convergence` | Within 90 simulated seconds of the repair, an honest node does not rejoin, publish, deliver every link that any honest node has ever delivered, or become current and complete |

One schedule in 16 runs the clock protocol; the others take trusted time from an oracle, which is faster. One in 16
encodes and decodes the honest broadcast messages.
Signatures are placeholders and a write is atomic. So signature
verification, `internal/store`, `internal/transport`, `internal/node` and false *messages* of the clock protocol are left
to those packages' tests and to the harness.

#### Large groups

No random schedule reaches the rules for more than 100 members. `lag_test.go` tests them with 101. So does
`TestLargeGroupReplacesSilentRelays`, in which the relay and `f-1` others fall silent, and all others must agree on a new relay after exactly one change.

`TestLargeGroup` runs one fixed sequence with the roster's default limits: a cold start of all nodes, 3,000 bulletins/s, and then a crash of the relay and of the
busiest sender, with a wiped disk if the fault bound allows one. It ends with the convergence check, and logs each phase's traffic by message type.
By default it runs 61 members with 0 and 20 faulty, and 301 with 100 faulty, in 2 to 3 minutes on a busy machine. It is excluded under `-race`.

```sh
go test ./internal/testkit/sim -run TestLargeGroup -v -members 301 -faulty 100 -load 5s
go test ./internal/testkit/sim -run TestLargeGroup -v -members 1000 -timeout 0
go test ./internal/testkit/sim -run TestLargeGroup -v -members 1000 -faulty 333 -timeout 0      # several GB
go test ./internal/testkit/sim -run LatencyOnSeparate -v -members 301 -uplink-mbit 8000 -slowdown 4   # with the costs of processors
```

`-first-seed` selects the seed. The faulty members win the first draws for two seeds in three, and each lies in its own random ways.
Only six of them may also equivocate, hide certificates, have a twin, replay messages or derive certificates. Time comes from the oracle, the network has no faults,
and `bounded state` is checked for ten senders after each input, and for all at the end. It prints the traffic for each bulletin.
