# The harness: measuring and judging without distorting

## Problem

At 61 nodes and 3,000 bulletins a second, the harness reads 183,000 stream lines a second on the machine that
it measures. It must compare every copy, timestamp each within a small part of a 25 ms target, and never report
a violation that did not happen. Across machines it must do so without a shared clock.

All figures are from one shared 32-core virtual machine while other work ran on it (load average 24 to 185).
They show proportions, and are not the product's performance.

## Record first, judge afterwards

Clients append observations to a history; a pure function judges it after the run. Checking during the run would
use less memory (a delivery takes 24 bytes), but the checker could then be tested only through a cluster, and runs
across machines would need a second one. As it is, each rule has a unit test with a violated history.

A subscriber hashes each line up to the end of its `digest` and reads only the sender and the sequence. The first
subscriber to see a record queues it for one full decode. In a profile at 7 nodes and 3,000 a second, the seven
subscribers together took 6% of the harness's CPU, and the single decode 7%. Decoding all 61 copies would therefore
take about 4 cores (an extrapolation from 0.06 cores for one copy).

**Wrong guess:** that parsing would be the cost. In the same profile, system calls took 26% and futex calls for
goroutine wake-ups 25%.

| Threads (`GOMAXPROCS`) | 2 | 4 | 8 | 32 |
| --- | --- | --- | --- | --- |
| Harness CPU, cores (one run each) | 0.75 | 0.70 | 0.89 | 1.09 |

The harness uses at most 8, which leaves room for the batch endpoint's rates.

## Priority

A harness that waits for a core sends late and stamps late, and its time sources answer late. 13 nodes at 1,000 a second,
confined to 4 busy cores, three alternating runs:

| Harness | Scheduling lag p50, ms | Scheduling lag p99, ms | `/v1/time` latency p99, ms |
| --- | --- | --- | --- |
| nice 0 | 0.33, 0.58, 0.44 | 7.4, 12.0, 15.8 | 15.6, 25.6, 30.3 |
| nice -10 | 0.18, 0.19, 0.19 | 1.8, 2.9, 2.1 | 10.1, 15.5, 13.8 |

Bulletin latency did not differ beyond the noise. The harness takes nice -10 where it may; its nodes keep 0.

## Durability needs a read before catch-up

Comparing the streams at the end does not show that a node kept what it confirmed, because a node that lost it fetches
it again. So the harness asks each restarted node for its last confirmed record of each sender as soon as the API opens,
while the node still waits to rejoin. With the log's sync removed from the product, a power loss fails this rule.

Lost writes are simulated by an undo log over the real file system. Pebble's crashable in-memory file system was the
alternative, and was not built: it would put the archive into the node's RSS and make syncs free. The price is that
directory operations count as durable.

## Bandwidth limits

The first proxy limited the rate after its queue of up to 4 MiB a link. That hides the limit from the sender and turns it
into seconds of delay, which no sender could avoid. The limit now applies before the queue, behind a 64 KiB receive buffer.

## Time across machines

| Option | Verdict |
| --- | --- |
| Host wall clocks | They agree within tens of milliseconds, which is the size of the latency target. |
| Round trips only, from the sender's machine | Misses the slowest node's delivery, which is the figure asked for. |
| Offset estimated after the run | Too late: the time sources must serve one true time during it. |
| Bounds from continuous exchanges with one reference machine | Chosen. It assumes only that two raw counters differ in rate by at most 100 ppm, and reports an error if they do not. |

Every instant is a span, rounded so that a violation is certain and a latency is never understated. With four member processes
on loopback the widest span was 0.27 ms. It has not yet run on separate machines.

## Behaviors that never act

The six forwarder scenarios passed whether or not a faulty member was ever a forwarder. At 61 members, one random tree in 27 has none.

| Option | Verdict |
| --- | --- |
| Count every message that a faulty member withholds or injects | `censor` would pass on its withheld votes, and `drop-forwards` on its dropped time messages. Only the targeted types count. |
| Fail without an action during the load | Dropping forwarders are replaced while the nodes open their streams, as the first row below shows. Both periods are reported, and their sum is judged. |
| Fail without any action, and leave the tree to chance | About one good run in 27 would fail. The faulty relay now drops its requests until one names a faulty forwarder. |

| One run of 5 s at 1,000 bulletins/s | Actions before the load | During it |
| --- | --- | --- |
| `drop-forwards`, 61 nodes | 36 | 0 |
| `drop-replies`, 101 nodes | 109 | 46 |
| `starve-leaves`, 101 nodes | 88 | 57 |

So the latency under `drop-forwards` could be that of a tree that had already recovered. Behaviors now start with the load. `mixed` is judged as one behavior.

## Why it missed a lost bulletin and a wrong time

Outside checks of f8b9345 lost a delivered bulletin (A1) and got wrong intervals (A5), although every scenario had been run.
In both cases the checker would have failed the run. No scenario produced the history.

| Missed | Why | Now |
| --- | --- | --- |
| A1 | Behaviors and events were independent. `withhold-certificates` hid a certificate from all honest members, `abandon-locks` raised the promise and never certified, and `wipe` hit nodes that knew nothing of their own. The loss needs all three, aimed at one node, in order. The final repair also restarted every node, and the proxies released what a lost host had sent. | `hide-by-opening` and `hide-by-stamps`, the event `reveal`, the group `victims`, permanent kills, and proxies that lose a lost host's bytes |
| A2 | Proofs were verified, but their release time was never compared with anything. | The rule `release`, and `late-release` |
| A5 | Each scenario had one fixed set of liars, so a lie that outlived its repair stayed within `f`. And correct sources claimed 100 µs, so that a lie contradicted the earlier samples instead of fitting inside them. | `repeat` and `every`, and `source_error` |
| A12 | Only the list of equivocators in status was checked. `invalid-votes` also held the relay, so no honest relay met its votes. | The logs are checked, and `corrupt-votes` never relays |

Each new scenario ran once against f8b9345's broadcast and clock packages, at 7 nodes (`moving-sources` at 4) and 100 bulletins/s, on a shared machine.

| Scenario | Result |
| --- | --- |
| `byzantine-hide-by-opening`, `byzantine-hide-by-stamps` | `totality` at all 6 honest nodes; the wiped one answers 404 for what it streamed |
| The same with `-down` | `totality` at the 5 that remain |
| `byzantine-late-release` | `release`: 10 proofs, the first one 25.8 s early |
| `byzantine-corrupt-votes` | `verdict`: 4 nodes log an invalid message of the honest relay |
| `moving-sources` | 1,361 `time_interval` and 6 `bulletin_interval` failures |
| `moving-wipes`, and a first form of `moving-byzantine` | Pass |

With confirmations and expiring samples, the same scenarios pass, once each at the same size. The hiding behaviors then got a second stage,
since a hidden ready certificate no longer delivers anything. To check that it bites, `spreadCertified` was disabled in the product:
`byzantine-hide-confirmation` and its `-down` form then failed `totality`, and `byzantine-late-release` failed `release`.

The limit of 10 s in `release` is not a promise: a certificate can wait for a timeout between its confirming votes and the first delivery.
An exact bound would need the instant at which an honest node first held the certificate, which no client sees.

## Choosing the faulty members

The harness used to compute the public ranking of relays and start the top `f` as Byzantine processes. A draw has no ranking.

| Option | Verdict |
| --- | --- |
| Generate keys until the first draws favor the liars | It needs a copy of the election rule in the harness, and covers only the draws before the load. |
| Restart the relay as a Byzantine process | The restart replaces it, and a relay that is down at the start is no result. |
| Every node has a layer that passes all messages until it gets a role | Chosen. It also lets the faults move. The layer costs an atomic load for each message. |

This is harder than before: the group used to meet the faulty relay while it started, and could replace it before the load.
The price is that a first start no longer meets Byzantine peers; restarts and wipes do.

Under the ranking, each faulty relay was followed by another. Under the draw, the old filter that dropped a member's requests would also have
dropped its tickets, so that it relayed once and never again. The relay behaviors therefore draw outside the node: they show their ticket when it
is the lowest, also for the term that replaces them. The five behaviors on the draw all frame honest relays, because otherwise the first honest
winner ends the attack and the result is one lucky draw. `mixed` keeps its 20 behaviors and gains these attacks as a third layer, so it is harder than on f8b9345.

One run each at 10 nodes and 300 bulletins/s for 20 s, on the first version of the draw. The machine's load average was 130, so only the counts say much.

| Behavior | Relay changes | Refusals |
| --- | --- | --- |
| `frame-relays` | 22 | 0 |
| `withhold-tickets` | 32 | 548 |
| `split-tickets` | 30 | 0 |
| `late-stall` | 25 | 0 |
| `marginal-relay` | 29 | 0 |
| `mixed` | 26 | 0 |

**A behavior that had become harmless.** After confirmations were added, the seeded defect "quorum one too small" no longer failed `agreement`:
`equivocate` stopped at the ready certificate. It and `two-stamps` now gather confirmations too, and the defect is caught again.

## The disk fault injector

It kept an undo log for each handle. One log for each file fixed three differences from a real disk. Each test fails on the old injector.

| Difference | Test |
| --- | --- |
| A power cut reverted the handles in random order, which could leave unsynced bytes over synced ones. | `TestPowerLossRevertsTheWritesOfAllHandlesInOrder` |
| A sync could not fail on, or lose, the writes of a closed handle. | `TestFailedSyncLosesTheWritesOfAClosedHandle` |
| A sync confirmed the writes that followed its start. | `TestSyncDoesNotCoverAWriteThatFollowsItsStart` |

`failed-sync.toml` and `power-loss.toml` passed with it, once each at 7 nodes and 300 bulletins/s.

A model that wrote neither change checked whether two earlier fixes had weakened the tests.

| Change | Verdict |
| --- | --- |
| `621602b`: reads block after a power cut | As strict. The same bytes are reverted, and the restart is judged as before. It only removes reads that no real process could make. Read-only handles still do not block, but the store uses them only for files that it finds at a recovery. It had no test, and now has `TestReadBlocksAfterPowerLoss`. |
| `9910a8d`: the recovery from a failed sync is judged after 1 s | As strict for a node that notices the failure: it needs 3 s to rejoin, and catch-up is still timed from the injection. A node that ignored the failure would count as impaired for 1.2 s instead of 0.2 s. That excuses its refusals and latency, but no check of agreement, durability or order. Two limits remain: a sync that comes over 1.2 s late fails the run wrongly, and nothing asserts that the failure occurred. |

## The checks and the report in detail

As built at `1d1204fd8`.

### Checks

| Rule | Fails if |
| --- | --- |
| `agreement` | Two copies of a record differ: in any stream, publish response, read or proof, before or after a restart. |
| `durability` | A node does not serve a record that it had streamed or acknowledged. It is asked as soon as its API opens after a restart, before it can fetch anything. Or it refuses its cursor although its disk was not replaced. A replaced disk, or a start on a full one after a power loss, excuses only a 503: until the node has recovered, and for older records until it has fetched its history. |
| `integrity` | An honest sender's record has an id or content that no client sent. |
| `order` | A stream has a repeat or a reordering for one sender, or a gap without a restore of the group. |
| `totality` | An honest node never streams a record that any honest node confirmed, even one that was wiped, removed or turned Byzantine since. |
| `release` | A proof has a release time in the future, or more than 10 s before the first honest delivery, outside an outage. |
| `bulletin_interval` | An interval ends before the bulletin was sent, starts after a client held it, or exceeds `max_stamp_width`. |
| `time_interval` | A time answer misses true time during its request, or its round is older than `max_round_age` (with `fresh=true`, than the request). With `extended_probes`, a read of `time_file` in a node's process misses true time. |
| `round_rule` | A round's interval is not the one that a brute-force count over its readings gives. |
| `round_overlap` | Two intervals for one round id are disjoint. |
| `isolation` | A node that cannot reach a quorum confirms a new bulletin, serves time after `max_round_age`, or calls its stream live after twice that. |
| `refusal` | A bulletin is delivered although every attempt got 4xx or 503. |
| `idempotency` | An id is delivered twice, or 200, 201 and 409 do not match the earlier attempts. |
| `completeness` | A 404, a search or an export omits a record that a client held before the request, by its `complete_through`, or in its proven period. Or a stream from an earlier position skips one, or a live verified subscription lacks one for the maximal lag. Or the order, the latest of each key, the overlapping keys or the position of a search differ from brute force. |
| `outcome`, `deadline` | An earlier request delivers an id that was reported as dropped; an interval ends after its `not_after`. |
| `chronology` | A stream or a search has a record before one that `n-q+1` members had streamed when it was published, except within the maximal lag of a live node. |
| `lag` | A live node lacks a record that `n-q+1` peers had streamed [the maximal lag](../docs/guarantees.md#the-lag-of-a-live-node) before. |
| `recovery` | A restored group lacks a record of an included backup, issues a sequence that is not above all earlier ones, or denies a lost record. |
| `resumption` | A `wait_for_recovery` exceeds `timeout`. |
| `retirement` | A process whose key the adopted roster lacks gets a new bulletin delivered, or a member of that epoch is connected to it. |
| `verdict` | Status names an honest member as an equivocator, or a correct source as bad. Or a problem in status, or a warning in a log, blames an honest member for an invalid message. |
| `contract` | A response is malformed or 500, a digest or proof does not verify, a node exits by itself, or it does not recover. |
| `coverage` | The history is too incomplete for the other rules, no member with some Byzantine behavior ever acted, the first relay escaped its fault, or a `fill_disk` or `fail_sync` made no operation fail at one of its targets. |
| `availability` | A member that is not impaired fails a request of the load or a time request, outside an outage. |
| `expectation` | A limit under `[expect]` is missed. |

An **outage** lasts while more than `f` members are impaired or have a faulty source, and `resume_within` longer.

Copies are compared by a 32-bit hash of their bytes, and one copy of each record is decoded in full.
A client sees a request only from outside, so an interval that misses true time by less than the request's duration can pass.

[Seeded defects](../docs/faults.md#the-checker-can-fail) prove that these rules can fail.

### Report

| Row | Meaning |
| --- | --- |
| Latency | From the scheduled send until the slowest member that is not impaired has streamed the record. A refusal or a loss is infinite. Bulletins of impaired senders and in outages are counted as not measured. |
| Others in a burst | The latency of the other senders' bulletins that are scheduled between a `burst` and its last delivery. |
| Worst sender | The sender with the highest p99. |
| Longest stall | The longest time in which a bulletin was pending and none reached its slowest member. |
| Relay changes | The `relay changed` lines in the log of the median honest node, during the load. |
| Backlog trend | The least-squares slope of the pending bulletins at the end of each second. |
| Catch-up | From a member's repair until it is no longer impaired, in steps of 200 ms. |
| CPU, RSS, messages, bytes, disk | Of the honest nodes, from `/proc` and `/metrics`. Disk includes preallocated files. |
| Behavior | The messages that the members with a Byzantine behavior withheld or injected. A delayed or altered one counts twice. For a fault of a relay or a forwarder, only the message types that it targets count. |
| Harness, Scheduling lag | The harness's own CPU use, and how late it started requests. Latency includes this lag, which also grows once 8,192 requests are pending. With `CAP_SYS_NICE` the harness runs at nice -10, and the nodes do not. |
