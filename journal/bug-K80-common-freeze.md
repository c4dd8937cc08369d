# K80: votes of more than `f` frozen members end too early

**Found by** the project's own fault tests. [A sample for each block](#a-sample-for-each-block) closes it for outside sources that answer in time. What no rule closes is an [assumption](../docs/guarantees.md#assumptions).

**Cause.** A vote has its member's trusted time, which a freeze leaves behind, and the stamp rule tolerates `f` such votes. With one and with three processes
that were all 5 s behind, the next bulletin's interval ended 5 s early.

## What a node can know at no cost to a vote

| Evidence | Rule | Test |
| --- | --- | --- |
| With `f = 0`, the source and a peer | A publish request passes the [freeze check](bug-K1-frozen-counter.md), which there also queries the source. | `TestFrozenGroupWithoutFaultBoundGivesNoStaleTime` |
| A block from a relay that ran | No vote on a block whose time is after the voter's `latest`. | `TestVoterSeesTimeAfterItsOwn` |
| A batch from a sender that ran | No echo while any of its `accepted` is after the voter's `latest`. A stamp thus never ends before `accepted`. | The same |
| Announcements, blocks and time replies of `f+1` members that ran | No trusted time until a round that begins after them. | `TestLaterTimesOfMoreThanFaultBoundPeersStopTimeUntilNextRound` |
| A hypervisor's clock | With `host_clock_device`, no trusted time while that clock is ahead by more than `max_reading_width`. | `TestHostClockRevealsCommonFreeze` |

An honest sender's `earliest` is never after an honest voter's later `latest`, so none of these rules refuses anything within the fault bound.

**Rejected.**

- Raising the vote's `latest` to the block's time would let a faulty relay move every stamp by a quarter of `block_lifetime`.
- Stopping time for one peer's later time would let one liar stop every node. It only loses the votes on its own message.
- Comparing `min_accepted` alone misses a batch that collected bulletins throughout the freeze.
- Waiting for a regular poll would add 125 to 375 ms to each publish in a small group. So the source is queried on demand, unless it limits the rate.
- Measuring a freeze as a jump of the hypervisor's clock against the counter forgets it after one round, although sources on the machine are still behind.
  The comparison with trusted time has no state, and holds for as long as they are.

## Two runs that no node can tell apart

Let `S` be the machines that freeze, more than `f` of them. They include the sender and the relay, and none has a hypervisor's clock.

- **Run A.** Nothing freezes. At true time `t` a client publishes at the sender. The members of `S` vote, and the others' messages to `S` are slow.
- **Run B.** The same until just before the request. `S` then freezes for `d`, and the request arrives at `t+d`. What the others sent meanwhile is slower by `d`.

Up to its vote, each member of `S` has the same memory, counter values and messages in both runs, so it signs the same `latest`, about `t`. If `S` is a quorum, nobody else takes part.
A must be delivered, since `f` slow members may not stop the group. In B the interval ends `d` before the request. With a smaller `S` the certificate also has later votes,
but so has that of a run in which those voters got the block `d` later, and every node must derive one stamp from it.

Only input from outside `S` that was produced after the request separates the runs. Peers cannot supply it, since the `f` outside a frozen quorum may be silent. That leaves the sources:

- **Sources outside `S`** would need a query for each vote. Groups of 4 or more do not make it: it adds a round trip to each block, and stock ntpsec allows one request a second.
  This part is a choice of cost, and no impossibility. The same holds for a group of up to 3 whose source limits the rate.
- **Sources inside `S`** (`system`, or a chrony on loopback) give the same samples in both runs. Then nothing separates them, at any cost, until those daemons correct their clocks.

The same two runs, with the freeze between a check's last reply and the write of its answer, apply to every statement of time or `live`. Any number of checks has a last one.

## The bound

An interval ends at most `d` too early, and its start is correct. `TestErrorAfterCommonFreezeIsBounded` checks that in simulated time, at 4 members with the defaults and `d` of 0.1 and 5 s.
It delivers no announcements or blocks, so it shows the worst case.

| Frozen | Sources | Stale after the resume for | Bound |
| --- | --- | --- | --- |
| 2 to 4 | Outside | 0.24 s | `max_round_age` plus two poll periods |
| 2 | Frozen too | 1.7 s | The same |
| 3 or 4, so `n-f` | Frozen too | The whole 10 s of the test | Until the sources are corrected, since they agree on the stale time |

The last case also affects `/v1/time`. It equals a common lie of `n-f` sources and their counters.

## An attempt to refute the pair

| Attempt | Result |
| --- | --- |
| Only the sender queries its source, since no stamp ends before `accepted` | In run A that source may be one of the `f` faulty ones, and silent or ahead. The sender must still publish, and a slow reply in run B looks the same. |
| Each voter queries its source | It separates the runs if the sources are outside `S` and allow a query for each block. The same freeze remains with `system`, with the sample configuration's chrony on loopback, with a server on the same hypervisor, and with a rate limit. A node cannot tell whether its source is outside `S`, so the assumption would stay, and every vote would pay. |
| Broken connections, or a burst of queued messages | Run A can have those too, and a short freeze has neither. |
| Steal time, or the kernel's notice of a paused guest | Not every hypervisor gives one. `host_clock_device` covers those that have a clock. |

The pair holds for sources inside `S`. For the others it remains a choice of cost, which the assumption states.
`TestErrorAfterCommonFreezeIsBounded` has the case of the test that was expected to fail, and replaces it.

## A sample for each block

A later model-run check showed stamps and also `/v1/time` 5 s early for up to 145 ms after a common freeze, with four processes and correct outside sources. The cost above is now paid by default.

**Votes.** An echo waits for a sample whose query began after its block arrived. The query runs beside the sync and the wait for the round, and waiting votes share it. The vote's `latest` is widened to the sample,
but only to 1 ns after the stamp's end. It is then late, and a stamp needs `f+1` timely votes. So the stamp rule tolerates `f` votes without a sample, and a source that is a day ahead costs no vote of the quorum.
No voting rule changes, since a slow block causes the same late vote.

**Checks.** The node queries its source beside the peers, and widens its answer to the sample. If the source is silent, wide or in disagreement, it asks the peers again, with the top bit of the nonce set.
Each then widens its reply to a new sample of its own. A peer of 97a26c95 ignores that bit, and counts among the `f`.

**The server.** At most one query is in flight, and at most 1,000 a second are sent, on a socket that is shared for 250 ms. A caller waits 50 ms, counted in steps so that a stall of the process uses only one.
A timeout suspends the queries for 250 ms, doubling to 64 s. A failed or slow poll, a kiss-of-death and a `time_poll_interval` above its default turn them off. So a dead source delays one or two votes of its member.

| Option | Why not |
| --- | --- |
| Only the sender queries | It adds a round trip before the batch, and protects no sender whose source is silent or wrong. |
| Only the relay queries, and withholds the certificate | One query for each block, but one faulty relay defeats it. |
| Widen the vote fully | A source that is far ahead would make its member's votes useless for the quorum, and release times late. |
| Peers query for every check | Each progress line would cost `2f+1` queries. |
| Always widen `/v1/time` to the own source | A member with a wide or lying source would no longer serve the group's precision. |

**Cost.** Three alternating runs of 31 processes at 1,500 bulletins/s, before the shared socket, on 32 virtual cores of an AMD EPYC with a load average of 35 to 67 from other work. They show the order of magnitude only.

| | 97a26c95 | With samples |
| --- | --- | --- |
| Latency p50 / p99, ms | 96 / 235, 22 / 59, 13 / 41 | 115 / 433, 19 / 49, 17 / 47 |
| Cores of all nodes | 5.0, 9.6, 11.6 | 5.5, 11.3, 12.1 |
| Cores of the harness, with its NTP servers | 0.6, 0.9, 1.0 | 0.7, 1.3, 1.3 |
| `/v1/time` latency p50, ms | 5.8, 1.5, 1.1 | 6.6, 1.6, 1.5 |

On that host a query of chronyd took 347, 364 and 364 µs of processor time in an otherwise idle node, much of it to wake threads, and 257, 328 and 328 µs with the shared socket.
A node completes at most 1,000 checks a second, and one with a faulty source needs two round trips for each. Above 100 members, stock ntpsec tolerated the default of one poll a second. By its documented limit it now answers `RATE`, which slows the polls to one in 2 s.

**What remains.** The two runs above, with one more condition on run A:

- More than `f` members get no sample in time, or are faulty. In A their sources are slow or limit the rate, and the bulletin must still be delivered. In B the queries are pending or were never allowed.
- The sources froze too, and give equal samples in both runs.

A confirmation's vote and a checkpoint take no sample, which is a choice of cost. A freeze before the first makes a release time early, as [a stall](../docs/guarantees.md#what-no-algorithm-can-detect) after it does.

**Tests.** `TestCommonFreezeGivesNoStaleStampOrTime` with real processes, `TestEchoWaitsForASampleFromAfterItsBlock`, `TestCommonFreezeWithOutsideSourcesGivesNoStaleTime`,
`TestUnresponsiveSourceDelaysFewCalls` and `TestQueriesOnDemandBackOffFromASilentRateLimit`.

## Review of the sample for each block

A separate model-run check tried to refute this section with real processes.

**The pair of runs holds.** No input separates them if more than `f` members get no sample, or their sources froze too. Three claims around it did not hold, and are
[F555 to F558](bug-F555-F559-queries-on-demand.md): a source that answers within 50 ms was enough, at most `f` members that do not notice were enough for `/v1/time`, and a server's limit cost only the queries.

**"Cannot tell" is too strong for loss.** With 2% of the packets lost, the backoff grows and the queries are mostly off: 4 stamps and 8 answers were 5 s early. A repeated query would have separated
the runs. That is a choice of cost, since a loss looks like a silent rate limit, and no impossibility.

[A later change](bug-K80-F556-F558-samples-for-every-statement.md) covers release times, checkpoints, slow sources and lost queries.
