# Choosing the relay

## Problem

A block costs every node `q` signature checks however little it carries, so senders must share a relay. The faulty
members hold the top ranks.

## Options

| Option | Outcome |
| --- | --- |
| Each sender skips the relays that are slow for it, and hedges to twice as many (the design) | Not built. Twenty liars can each serve two senders well, which scatters the group over 21 block streams. Noise on a busy machine scatters it too, and every further stream makes all relays look slower. |
| One complaint moves the group | Not built. From outside, a relay that censors one sender looks the same as a sender that slanders the relay, so any quota that lets the victim act lets the liars rotate relays forever. |
| Other members forward a victim's entry and complain if it is dropped | Not built. A relay can still collect 20 faulty rejections, which a witness cannot tell from an equivocating sender. |
| A term number that moves on `f+1` requests, with a fallback for up to `f` victims | Chosen. |

The term is a hint. Safety never depends on it, and a sender can always relay for itself.

## What failed

The first version collapsed at 61 nodes and 3,000 bulletins/s: p50 of 6.2 to 7.0 s and refusals, in three runs of 10 s.
Every cause was a reaction to lateness that added load.

| Cause | Fix | Evidence |
| --- | --- | --- |
| Up to four blocks overlapped whenever votes were slow, and late senders relayed for themselves. | Overlap only for distance. Ask for a new term first. | With a cap of 4 threads: 47 to 25 cores, still refusals. |
| A relay sends its certificate before verifying it, so a sender's ready entry could arrive first and be discarded. | No block while a verdict is pending. | With a repetition of late ready entries: first run without refusals, p99 212 to 454 ms. |
| A new relay had no estimate and sent five blocks at 8 ms. Its predecessor kept relaying. Timeouts rose too slowly. | One block in flight, a replaced relay stops, estimates follow rises at once. | On 16 hardware threads: p50 1,568 ms with 2,001 refusals, to 175 ms with none. |
| "Slow" was 1.5 times the expected latency, and honest relays take about twice. | 2.5 times. | Six changes of term in each 12 s run on separate machines. |
| Victims returned to a censoring relay after 250 ms, and again at each new term, where a warm-up of 500 ms excused it. | They stay 2 s or more, also across terms. The warm-up ends after six certificates. The lowest rank has its own budget. | `censor`, 10 s, busy machine, one run each: 1,035 refusals, then p99 1,821 ms, then 776 ms. |
| In a stall of 0.5 s, every node relayed the locks of every sender. | Wait three periods while the sender is reachable. | Trace: dozens of blocks of ready entries only. Not measured alone. |
| One 64 KiB body in flight made a sender wait 1 s between retries. | Assume a slow link only if pings or time rounds are late. | `mixed`: 354 refusals, then none in two runs. |

Wrong guess: that the mean observed latency is a fair basis for the timeout. A faulty relay raises it at will. It now
counts only up to the slow threshold, which derives from pings, the local disk and local verification time.

## Open

- Passing five faulty relays takes one to three seconds, and that sets the p99 of a short run under attack. Drawing the
  stride from the time round's id would make each try honest with probability 2/3, wherever the liars sit. Untried.
- A relay may stay at 2.5 times the expected latency indefinitely.

## Later findings

| Finding | Cause | Fix | Evidence |
| --- | --- | --- | --- |
| On separate machines, the jump from idle to peak caused six to eight changes of relay and latencies of 1 to 2 s. | Each new relay was cold, missed the 60 ms timeout and passed its backlog on. | A relay that still sends gets twice the timeout. Blocks overlap for size only above 256 KiB. | 1, 1 and 6 changes in three runs of 6 s. p99 of 20 s runs from 596 and 1,936 ms to 245 to 276 ms. |
| Twenty equivocators caused thousands of refusals. | Skipping their terms counted as short terms and multiplied every timeout by 32. | Such terms do not count, and the factor is at most 8. | 5,027 refusals in 8 s, then none in four runs of 6 s. |
| The first second of that attack still has a p99 near 1 s. | A trace shows ready entries rejected for a missing echo certificate. | Five changes: a replaced relay stays unthrottled for 200 ms; proofs spread by gossip; voters keep more certificates; links of an exposed relay are supplied at once; a burst is not diluted. | None of them showed a gain above the noise of 4 s runs (p99 0.7 to 2 s). Each closes a path that the code allowed. |

## Making a change of relay cheap

`flood-relays` and `flood-forwarders` refused honest senders at 61 nodes. All figures below are single traced runs of 4 to 6 s at
3,000 bulletins/s, on a machine that other work slowed by up to half, so only large differences mean anything. The p99 is set by the first second.

| Change | Trace before | Gain |
| --- | --- | --- |
| Ready entries carry their links to a new relay, and it attaches them to its block. | Hundreds of honest ready entries rejected after each change, then every sender supplied every node. | Such rejections fell to a few dozen. **The p99 did not move** (1,372 to 1,427 and 1,038 ms): the wrong guess was that they were the whole cause. |
| A relay charges bytes for a batch that it relays again. | The lowest rank sent 15 MB/s of the same 256 KiB batches to each of 60 nodes. | `flood-relays`: 327 to 21 kB a bulletin, p99 238 to 162 ms. |
| A relay resigns by a flag, and not by any higher request of its own. | Terms 20 and 21 ended within 40 ms. | Not separated. |
| Votes of a block are verified once, a relay waits a quarter of its time to a quorum before a partial certificate and never for an equivocator, and a sender needs evidence of omission before it takes a side relay. | Up to four certificates a block, each with 41 to 60 checks, and a side relay that sent more blocks than the group's. | `flood-forwarders` 1,038 to 667 ms. Not separated. |
| Equivocators share a hundredth of a core, and a side relay paces itself by its time to a quorum. | Their certificates cost as many checks as the group's blocks. | `two-stamps` 1,237 to 530 ms. It starved the lowest rank under `censor` (1,640 ms), whose victims then scattered over 20 relays. |
| The lowest rank is paced half as much and may send large blocks. Victims probe the group's relay, and no longer return to it blindly. | Each return cost every victim a timeout. | `censor` 1,640 to 314 ms. |

Considered and not built: letting the members that are not censored join the victims' request at a limited rate. It ends `censor`
within seconds, but gives the liars a way to replace a good relay, after which they censor until the next allowed request.

## Twins, and what else prolonged a change of relay

`twins.toml` refused honest bulletins at 61 nodes. The figures below are from traced runs at 3,000 bulletins/s on a 32-thread AMD EPYC machine that
other jobs loaded. Each is one run, unless it lists more.

Wrong guess: that twins soon leave a proof of equivocation, and are skipped for it. After 18 s the traced node held none, because each process
only opens a higher incarnation than the other. The group tried ranks 1, 2, 3, 6, 11, 12, 13, 14 and 15, all of them twins.

| Finding | Fix | Evidence |
| --- | --- | --- |
| Both processes of a relay get every submission, and both send blocks. | The transport's mark for two live processes exposes the member. | The group reaches rank 20 within 0.5 s. By itself: from 13,345 refusals in 16 s to 5,802. The rest came from [the window](overload.md#long-block-cycles). |
| A request counts for every lower term. The new processes had seen no short term and requested the next rank, and with one honest request they were `f+1`. Any `f` liars can do that. | A member that joins a request raises it to its own skip. A term that the group only passes is not counted as short. | In simulation, four changes reach rank 15 and not 4. |
| After the skips were used up, a request that wrapped around tried the top ranks one by one, with 16 times the timeout. | It passes the top `f` ranks at once. | A trace of `abandon-locks` took 13 s from rank 4 to 20. Regression test only. |
| Meanwhile the senders waited 7.7 s for the standby, since that wait grew with the timeouts. | With silent relays it does not grow. | Simulation with silent members at exactly the ranks tried: all senders but one are served after 0.7 s. |
| That one was the standby. Each new term ended its side period, and it then waited two block lifetimes. | It stays, like the senders that it serves. | The same test: from 4.6 s to under 1.5 s. |
| The busiest sender stalled for 3 s under an honest relay, with 441 KiB in flight. A node holds only 128 KiB of submissions that precede its term, and senders repeat only ready entries. | The new relay asks for what it discarded. | The cause is inferred from the trace, and reproduced in a simulator test. It may explain earlier refusals that followed a change of relay on a busy host. |
| During a stall each sender signed up to 16 small batches. The next relay takes four in a block, and was replaced for that delay. | The rule of large groups, which lets a batch grow, holds at every size. | `relay-failover.toml` on 22 threads, alternating: p99 711 and 717 ms without it, 444 and 477 with it. On 32 idle threads all changes together show no gain. |

| Option | Verdict |
| --- | --- |
| Hold a whole window of early submissions for each sender | `f` senders could keep `f` windows at every node. |
| Do not adopt a term while `f+1` members request a higher one | The liars could keep single honest nodes in an old term. |
| Restart the doubling once it is used up | For some group sizes the cycle visits fewer than `f+1` ranks. |
| Elect the relay by the lowest verifiable random ticket | Not built. It would make each try honest with probability 2/3, wherever the liars sit, and is the next design to try. |

With 301 nodes on that machine, `large-byzantine-mixed.toml` failed one run of two at `7a4f988` (61 refusals, 6% steal) and one of two at `26956f4` (578 failed
publishes, 12% steal). The passing runs had a p99 of 3.7 s (10% steal) and 2.2 s (2%). `large-steady.toml` and `large-mixed.toml` passed their one run at `7a4f988`.

## Rules and limits in detail

As built at `5fcdb7032`. The [tolerance of stalls](bug-F474-changes-of-relay-that-cannot-help.md) and [rules for large groups](large-groups-without-slack.md) came later.

### Relays

Any node can relay, and a relay can only delay: it cannot forge, reorder or split a stream. Senders share one relay because shared
blocks make the protocol cheap. A *cycle* is the time from a block to its certificate. Every member sees every cycle, and judges the relay by it.

1. **Judge.** A cycle's *allowance* is twice the member's own round trips, sync and verification, or 1.25 times the median of the last four terms' mean cycles if that is more.
   The *limit* is 15 ms, 0.94 ms for each member above 64, one allowance, or what the member's [own load](../docs/overload.md#busy-hosts) explains, whichever is most. The relay has failed if one cycle exceeds the recent ones by the limit, or if the excesses over the allowance,
   which shorter cycles repay, add up to twice the limit, and at least 60 ms and `n²` × 4 µs. In that sum the allowance is at least `stamp_window`, since votes wait for stamps.
   It has also failed if it is unreachable or *exposed*: proven to equivocate, or [running twice](../docs/network.md#two-processes-with-one-key).
   From its first block on, a new relay gets four longer cycles for its backlog.
   A busy member does not count the time in which a time round is overdue.
   Above 100 members, no delay counts for one `block_lifetime` after a lapse of trusted time, since others may regain theirs later. Fallbacks and finishers wait that long too.
   A busy host waits three times as long, also after its start.
2. **Probe.** Before it blames a late relay, the member [measures its own links](../docs/overload.md#slow-links). If they are slow, the allowance grows instead.
3. **Complain.** It signs a complaint for the next *term* and the present *slot* of trusted time: 120 ms, and `n` × 1.9 ms above 64 members. That goes to the relay and to six *collectors*, which the term and the slot name.
   It renews the complaint in each slot until four timeouts after its last cause, so separate delays do not add up.
   `3f/2+1` complaints of one slot are the term's certificate, so the liars can neither force nor prevent a change without a quarter of the others.
   A collector sends it through its [tree](../docs/dissemination.md). Each member then tells log₂ `n` peers its term, and one that is behind asks for the certificate, so the liars cannot split the group either.
   A member that gets a second certificate from before its start asks for a first term above it, which ends a replay.
4. **Draw.** A member's *ticket* is its output of a verifiable random function (ECVRF, RFC 9381) for that term. About 12 are low enough to be sent to all, with the member's first complaint or on the certificate.
   The lowest ticket wins, except the previous relay's. Nobody can predict or improve a ticket, so the liars win about a third of the draws. A term without one is passed.
   The term waits briefly for the remaining tickets and for the certificate in flight. Senders then submit their outstanding entries again, and name their last lock, which the relay requests if it lacks it.
5. **Witness.** A sender whose batch has waited over three cycles complains, and submits it to two peers, and after another such wait to all. They [judge the relay at first hand](../docs/architecture.md#witnesses), since nobody can tell a claim of omission from a lie.
   A voter that the relay omits [follows its peers](../docs/architecture.md#totality), one hop behind.
6. **Fallback.** A sender that still stays omitted relays for itself, for five block lifetimes at a time, so liveness depends on no other single node. All such senders together send at most half as many blocks as the relay.
7. **Backoff.** The allowance doubles from the third term in a row without a certificate, and at most twice for failed terms beyond five and one in 10 s. It returns as cycles get fast.
8. **Challenge.** After a minute, a busy relay that another could clearly beat is replaced, which renews the reference of rule 1. Above 64 members the gain must grow with the group, to 0.9 s at 1,000.

The first term's number derives from the trusted hour, so no member can choose a key that wins it. Its certificate takes `q` members that can vote.

#### Witnesses

A *witness* forwards the entries that its own voting rules would echo, and times their delivery. If that takes four cycles and the limit, or 0.5 s more from 32 KiB on, it complains for 10 s.
For a time that quadruples with each late batch, one random witness also gets each of the sender's submissions. Two others get an overdue entry with each block, which extends that time. So a relay serves a sender through enough witnesses, or collects complaints until it is replaced.

A faulty sender must not be able to have an honest relay blamed:

- The relay queues forwarded entries whatever else their sender has submitted.
- A sender that proposes its own link can make a voter reject the relay's, so such a block is signed. A voter passes that *self-proposal* to the relay, which shows it to the witnesses.
- A witness times no sender that is exposed, has a recent self-proposal or a lock from another relay, or has used half of a burst. It times none on slow links.
- For any other case, the complaints of witnesses end at most one term in 10 s, after four.

#### Blocks

- **Pacing.** One block is in flight, and it carries the previous certificate, so voters handle both with one wake-up and one sync. Two overlap if a full block
  is queued, and up to five with slow disks or between distant sites. Only slow links shrink blocks.
- **Stamps.** The relay predicts a block's arrival from the votes on its last 32 blocks, scaled to its size, without each one's `f` latest, and adds the present width of trusted time. A later stamp makes voters wait, so a relay that inflates it is visibly slow.
- **Submissions.** While cycles take under 10 ms beyond the round trip, a sender submits up to three small batches in each at once. Other small batches, and all in a large group, share a packet with its next vote. Batches of 32 KiB or more leave at once. No block waits for a sender.
- **Order.** Confirmations and opening entries go in first, then small batches, then large ones. A batch waits until its sender's link in an earlier block has its certificate.
  Senders take turns. Each class may exceed the block's limit by one item, and later blocks omit it until that is repaid.
- **Partial votes.** If some items lack a quorum, the relay certifies the others after a short wait, and retries those with the links that voters may lack.
  Faulty members can reject first. So an item that the missing votes could complete waits one relay timeout. Once a later vote would have completed it, that sender's items wait twice as long as that took, for 6 s.
  From the third in a row on, a retry waits as long as a voter pauses after the replacement of a lock.
  It asks a sender for links that it lacks itself. A confirmation that exceeds its sender's budget of retries is repeated within a second.
- **Lost certificates.** A relay sends a certificate again if the block that carried it expires. A new relay repeats the confirmations
  of its predecessor's last two blocks, whose certificates may have reached only some members.
- **Signature checks.** A relay verifies the submissions that arrive together as one batch, and votes in groups of eight while it waits for the quorum. A voter with an invalid vote is ignored for a minute.
