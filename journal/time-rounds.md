# Time rounds: who opens them, and what a liar can cost

## Problem

A round gives time to the members whose nonces are in it, for `max_round_age` (2 s at 61 members). Someone has to open the next one in time,
although 20 of 61 may be dead, paused or lying, and they may hold any fixed ranks. Every round also costs each node three batches of signature
checks (144 signatures at 61 members), so a member that may open rounds freely can spend everybody's CPU.

Simulated figures below come from the seeded simulation in `internal/clock`: sources within ±100 µs, two thirds of the counters at ±200 ppm,
one-way delay 50 µs plus an exponential 100 µs, and no CPU cost. Options without figures were rejected on paper.

## Takeover

| Option | Result |
| --- | --- |
| Stagger by a fixed rank, as first designed | Liars at the top 20 ranks delay every takeover by 20 slots. At 1,000 members, slots that fit 333 ranks into the window are far shorter than a round, so hundreds of rounds would overlap. |
| Stay silent when another member opens a round | Each liar can then buy one more delay with one message. |
| Random rank, delay linear in the rank | The group opens about one round a slot. But a member that a lying opener excludes is alone, and may wait 2.4 s at 61 members. With only this rule, the test that excludes one member sees refusals. |
| **Random rank, logarithmic delay if the node may be alone** | Chosen. No refusal under any of 17 behaviors at 4, 9, 61 and 130 members. |

A large group without time does hold back, to an eighth of its rate, while another round is in progress. On one overloaded machine, rounds
that start faster than they finish would slow each other without end. That rule comes from arithmetic; it has not been measured by itself.

## Budget

A fixed rate for each opener must let one excluded member live on its own rounds. At 1,000 members, 333 liars at that rate would take more
than two cores of every node. Refunding useful rounds fails too: liars can take all refunds with real rounds that exclude their victim. The choice is one
shared rate, divided equally among the members in debt, with a guaranteed rate for each only up to 100 members. Above that, a member that is excluded
*during* a flood went without time, until the others opened rounds for it: [F232](bug-F232-flood-of-time-rounds.md).

| 61 members, simulated, for each honest node and second | Messages | Signature checks |
| --- | --- | --- |
| No faults | 36 | 216 |
| 20 openers that withhold certificates | 84 | 1,190 |
| 20 members that answer just before the timeout | 92 | 1,385 |
| 20 openers that each start 20 rounds a second | 105 | 1,984 |

Without faults, a node sends 6.2 messages a second at 301 members and 6.3 at 1,000. Signature checks still grow with n: 211 and 700 a second.

## Forwarders

The opener sent the bundle and both certificates to every member: 776 kB a round at 61 members and 205 MB at 1,000. On a link of
1 MB/s that is more than the time between rounds. The budget figures above predate this section, and
[docs/time.md](../docs/time-rounds.md#forwarders) has today's bytes.

| Option | Result |
| --- | --- |
| A compact encoding | Signatures are 72% of the bytes, so it cannot gain more than 28%. |
| Erasure-coded shares | n² messages. |
| Leaves fetch from random peers | Any member could then draw a copy from every node, and a leaf cannot tell a slow round from a faulty peer. |
| `fanout.Tree` | It learns its tree and timeouts over hundreds of messages, and repairs its first ones twice. An opener sends three a round, and changes with each fresh request. |
| The opener signs an envelope | Each forged copy would cost a signature check. |
| **Random forwarders for each round, and a MAC keyed by the leaf's nonce** | Chosen. 120 kB and 7.0 MB, with the same signature checks. |

| Change | Gain by itself, simulated |
| --- | --- |
| Forwarders, with votes as confirmations | The bytes above. But 130 busy hosts (2 s of verification a round, one fresh request a second) lapsed in 28 of 48 seeds, against 17 before. The test's one seed had passed both times. |
| No fetch of a round that is being verified | 0 of 48. A slow node had fetched and verified another copy for each inventory, and so stayed slow. |
| A receipt on arrival confirms each step | With a third of the busy hosts dropping copies, lapses fell from 8 of 8 seeds to 0. It costs two more messages a member. |
| The load estimate ignores the votes of repaired leaves | Without it, faulty forwarders made an idle opener take its host for busy. |
| Forward only the requester's own round, under a budget | See the first wrong guess below. |
| Cancel a takeover when a concurrent round is delivered (in `28e6d83`) | None: 21 against 25 of 32 seeds lapsed at 1 MB/s, with more refusals in total. Removed. |

The price at 61 members is 44 messages a node and second instead of 36, and 161 instead of 105 under a flood of rounds. The simulated p99
width stayed at 1.44 to 1.45 ms. With 61 processes under the reference load on a shared 32-core machine, alternating runs of 12 s gave
1.79, 1.75 and 1.77 ms before, and 1.72, 1.74 and 1.78 ms after.

Wrong guesses:

- The opener's budget was expected to bound amplification. At 1,000 nodes on separate machines, eleven `replay` members sent recorded forward
  requests to every honest node, and each copied them to the same leaves. The mean node received up to 2.5 MB/s, and one got 1,336 copies in a second.
- Forwarders were expected to end the lapses in `low-bandwidth.toml`. A round on its 1 MB/s links took about 0.1 s with 61 processes at 2 bulletins a second.
  At 30 a second, with the broadcast of that commit, 10 to 18 members missed most rounds, opened their own, and about a tenth of the publishes got 503.

What remains:

- A member that sends a nonce and no receipt cannot be told from a starved leaf, so `f` of them still cost the opener `f` direct copies.
- A round that takes over about 0.4 s after the leader has failed overlaps with most takeovers, and each of those now loads eight more links. At 1 MB/s,
  with 20 members that drop copies, votes and receipts, 20 of 32 seeds lapsed, and at 0.3 MB/s all 16 did with only the leader paused.
  Yielding to a round in progress would help, but would let faulty openers delay takeovers on every network.
- On the busy hosts, a leader that falls silent causes a lapse, because takeovers are two work times apart. With an honest leader, a third that
  drop copies, votes and receipts caused none in 8 seeds.

## Processor time at 1,000 members

Microbenchmarks on one core of a shared AMD EPYC virtual machine: a bundle's 1,000 signatures take 13.0 ms, and a certificate's 667 take 9.0 ms.

| Option | Why it was not built |
| --- | --- |
| A member that echoed the bundle votes ready without verifying the echo certificate | It saves 29%, and on paper two ready quorums still intersect. But the ready step would then check nothing. |
| Only a quorum gets the echo certificate | It saves 10%, and one silent member then costs a repair in each round. |
| Expand a node key for single checks on first use | It saves 7 µs a member at a start. The two prime-order checks take 51 µs, and are part of the roster's validity. |

## Changes to the first design

- **Late readings** were to travel with the next bundle. Waiting for readings does not widen a round, because `b` has passed, so the opener
  waits briefly instead, and a bundle has only one kind of reading.
- **A bundle that yields no time** is still sent, and gets no votes. Otherwise no verdicts exist just when operators need them.
- **A member with a bad counter** flags its reading but stays counted. If it did not, `f+1` members in that state could never get the rounds that end it.
- **A suspect source stays suspect only if it jumped.** With the rule "always until a new round", more than `f` sources that pull trusted time
  slightly would leave the honest ones suspect forever. With "only while it contradicts", the drift allowance absorbs a common jump of 5 ms in about 25 s, and
  the test then sees the group serve again.

## Wrong guesses

- A stale sample first meant "source unavailable". On a machine at load 100, a fault-free run of 61 processes then named two correct sources: the
  stall had made one poll time out. It now takes three failed polls.
- A reading was first taken at once. With 20 lying sources every round needs all 41 others, so one member that has just stalled fails it. A member with an
  old sample now answers after its next poll. The run that prompted this (61 processes, 20 lying sources, machine load 130 to 170) had five spells of
  refusal in 60 s and no wrong interval. It also had stalls of up to a second, which no rule can hide.

## Do the tests notice defects?

Eighteen defects were seeded one at a time, among them the threshold `n-f` of those received, no drift widening, swapped counter bounds, no round id check,
no expiry, no archive floor and no budget. Three survived at first: carrying a sample across a leap second, no probing of openers, and the linear stagger.
Each now has a test that fails without the rule. 4,000 random schedules passed.
