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
[The last section](#rules-and-limits-in-detail) has later figures.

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

## Rules and limits in detail

As built at `5fcdb7032`.

### Openers

The **leader**, which is the opener of the newest round, opens the next at a third of `max_round_age`. Of overlapping rounds, that of the lowest index counts. From half of `max_round_age` the round is **overdue**, and the others take
over, in an order that they draw at random each time. They back off while rounds fail. A node also opens a round for
`?fresh=true` requests, which share it; when its source jumps; in a small group on fast links, when an omitted member's anchor is half expired; and now and then while its time is wide or a reachable
member's reading is missing. So an opener that delays or picks readings cannot keep the role.

An opener waits briefly for members beyond the `n-f` that it needs. After a failure, or an omission on an idle host, it waits for all, up to a
sixteenth of `max_round_age` and longer after repeated failures. The wait widens the readings, so it is shortened if it has made them too wide.

Each member can cause a burst of 4 rounds. Beyond that, the members that open rounds share about 5% of each node's core equally.
Up to 100 members, each may always open two rounds per `max_round_age`. A node verifies one bundle and two certificates for each
such round, and no signature that it did not ask for. Reading the messages counts against the peer's [budget](../docs/dissemination.md#budgets-for-peers).

**A member that a round omits** still takes time from it. It pings the round's members, and bounds the round's instant by the `f+1`-th latest of their nonces.
While its round is overdue, it also asks three peers for theirs in each twelfth of `max_round_age`.

**Priority.** Above 100 members, a node votes for any round only while all of them take it under a twelfth of `max_round_age` to verify. Otherwise it votes for the leader's, and while that is overdue,
for that of the **designated** opener, which a hash of the time names. That member also opens the first round. Members agree on it only if they have the same `max_round_age`.

### Forwarders

The opener sends the bundle and both certificates through [its forwarding tree](../docs/dissemination.md). Nonces, paths and readings
travel directly, so forwarders do not widen a round. A certificate that overtakes its bundle is verified with it.

| Bytes sent in one round, 61 members, simulated | Opener | Busiest other |
| --- | --- | --- |
| Without forwarders | 776 kB | 1 kB |
| No faults | 118 kB | 107 kB |
| `f` members drop copies | 118 kB | 149 kB |
| `f` members delay copies, and send no votes or receipts | 241 kB | 177 kB |

The opener's figure is the median of nine rounds, and the other the maximum (`go test ./internal/clock -run OpenerTraffic -v`).
In the simulation, with no other traffic, 61 members keep time on uplinks of 1 MB/s, also if `f` of them drop copies.

### Busy hosts

A round costs each node `7n/3` signature checks, so overlapping rounds can saturate a host. Each node estimates the **work time** of a round: six times the delay
of its timers or, above 100 members, of its time to verify `n` signatures, and at most a third of `max_round_age`. A host is **busy** if that exceeds
5 ms + `n` × 0.25 ms and, up to 100 members, a 32nd of `max_round_age`. Only a busy host also counts the observed duration of rounds, so a slow opener cannot make a host seem busy.

| Rule | Effect |
| --- | --- |
| A round for `?fresh=true`, or to replace an opener, starts at least three work times after the last | Requests at different nodes share rounds. On a very busy host they wait for the regular one. |
| Takeovers are two work times apart, and an opener's timeouts grow with the work time | Slow rounds finish, and cause no others. |
| A busy node other than the leader that sees another member's round waits for it once, above 100 members also after each of its steps, and then draws a new takeover rank | Takeovers seldom overlap. |
| The designated opener does not wait for a round that began a third of `max_round_age` ago, unless verification is what makes rounds slow | A round may take more than half of `max_round_age`. |
| A node that is receiving a round fetches no other copy of it for two work times | A slow node verifies each round once. |
| The first round of a large group waits while peers are still connecting | It omits few members. |

Busy hosts may share their processors, and an opener then gets too little of them while the others work. So for a minute after its processors made it busy, a node of a large group also follows these rules.

| Work | Rule |
| --- | --- |
| Blocks | While the newest round is older than 70% of `max_round_age`, a relay sends one in each `block_lifetime`, and senders repeat nothing. |
| The requests to all peers for a rejoin, or for a [poll](../docs/architecture.md#the-lag-poll) without a collector | They wait in that time, and otherwise leave over about 3 s at 1,000 members. |
| The [scrub](../docs/storage.md#failures), the review of release times and the fetch of earlier rounds | A whole group of busy hosts scrubs for half a second, starts 2 reviews and sends 500 queries each second. |
| [Confirmations in place of the relay](../docs/architecture.md#totality) | They wait while the newest round is that old. A whole group of busy hosts makes about one attempt in each relay timeout. |
| The fetch of past days' checkpoints | A whole group of busy hosts starts at most about 2 each second. |
| Its [state for the fault margin](../docs/operations.md#fault-margin) | It reports a lapse of time up to `max_round_age` later, and its start up to six times that. |

On [slow links](../docs/overload.md#slow-links) the work time is at least the time to send 2 kB for each member, in a group of any size. Up to 100 members, a node then
waits only for a round that has its nonce.

The time to verify also extends the timeouts of [relays](../docs/architecture.md#relays).

### Narrowing

A round is about `2(b-a)` wide. Nodes narrow it. Each reading carries an **anchor**: the source's interval at
a value of the signer's counter. A ping maps that counter to the node's own, within the ping's round trip. The node applies the rule
of a round's [step 4](../docs/time.md#rounds) to the mapped anchors and intersects the result with step 5. A liar's pongs affect only its own anchor. An anchor expires
with its round, or once its member's next one is more than 1 ms wider on either side, and a pong after `max_round_age` plus two poll intervals. Narrowing never extends the life of a round.

Above 100 members, a node pings a third of its peers in each `max_round_age`, and answers their pongs. That is about 100 messages a second at 1,000 members, so it does so only
while its rounds are wider than 16ρ × `max_round_age` (38 ms) and its host keeps up with them. In a smaller group it pings each peer with its [periodic packet](../docs/network.md#failure-detection), or by itself every 0.8 s. Each ping also answers the peer's last one, and states
how long that has waited, as in NTP's symmetric mode. The answer's own journey gives the lower bound, and that of the answered ping the upper one. The width
cannot be less than the sources' error plus the round trips to the source and to the peers, and grows by 2ρ between updates.
