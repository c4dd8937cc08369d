# F233: 410 `expired` for an id that a standby had just delivered

**Found by** one failure of `TestNodeThatWasCutOffDoesNotDropWhatItsStandbyDelivered` under load. Its output was not available, so this is its likely cause, not a proven one.

**How it showed.** On real processes with a `block_lifetime` of 500 ms, a node was cut off and a second process with its key was started. That one delivered an id after 0.65 s.
The first then answered a repetition with a passed deadline by 410, in 6 of 6 tries. With the default of 2 s and a paused first process, it did not show.

**Cause.** The [fix of F18](bug-F18-expired-across-processes.md) confirmed a drop only at a node that was not live or knew of a second process. A node stays live for 2.5 s after its last poll,
and takes 1.4 s to notice a lost quorum. Nothing makes a takeover last longer.

**First fix.** A dropped id is reported only once the node's store is complete through the request's admission, has no later opening entry than the process's own,
and lacks the id. A record that the same request has delivered proves as much. The check follows the request across epochs.
Without that proof, a node that has lost its quorum, time or disk answers 503: this request is not published, and nothing is said of earlier ones. All 6 tries then got 503 `no_quorum`.

**Options.** A node that was cut off just before a request cannot tell whether a standby has taken over. So it must refuse, unless every takeover waits out a lease.
The lease would delay each restart's first publish by the maximal lag. A shorter window, or a confirmation only while there is a quorum, keeps the wrong answer.
A poll for each request with a deadline would confirm sooner, but would load the peers for bulletins that are not dropped.

**Tests.** `TestLiveNodeDoesNotDropWhatItsStandbyHasJustDelivered`, which failed in 3 of 3 runs without the fix, and `TestDropWithoutAQuorumAtTheDeadlineNeedsNoID`, in `internal/node`.

**Cost.** A request with an id that arrives after the quorum is lost, or before the next poll, gets 503 where it got 410. Up to 100 members, the peers' announcements serve as that poll every 0.67 s.
A 410 for an id whose deadline has passed waits for one poll.

## The first fix was incomplete

**Found by** a model-run tester. The primary dropped an id early, confirmed that through the request's admission, and was cut off. Its standby then received a delayed copy
with the same `not_after`, and delivered it. The primary answered 410 at the deadline, also if it had reconnected by then.

**Cause.** Copies can be admitted until the deadline, but the confirmation and the lookup preceded the wait for it.

**Fix.** The node first waits for the deadline, then for completeness through it, and then looks the ids up. A record of the same request no longer counts as proof.
Without the confirmation it answers with the id's record if it has one, with 504 if the request has delivered other items, and otherwise with 503.

**Can the 410 without a quorum be kept for an id?** A primary that is cut off cannot tell a run in which a standby receives a copy from one without a standby.
If it answers 410 in both, the standby must refuse the copy although it has a quorum, and must know that from what the primary sent before the cut. That leaves two designs, and neither was built:

- A lease: after each opening, a process drops the ids whose deadlines are within a period, and the primary answers alone if its last poll is within that period of the deadline.
  It keeps the promise only for outages shorter than the period, and drops the most urgent bulletins after every restart and takeover.
- A reservation of the id that a quorum stores until the deadline. It needs new durable voter state, which must survive rejoins and roster changes. It takes the same round trip as the echo certificate
  with which the node could commit the bulletin, so it does not help a request that is cut off before that. It also keeps the standby from publishing the client's retry.

So it is possible for some outages, with a change of the protocol. No design keeps it for a request that no quorum has heard of.

**Tests.** `TestNodeDoesNotDropWhatItsStandbyDeliversBeforeTheDeadline` and `TestDropWithoutAQuorumAtTheDeadlineNeedsNoID` fail without the fix. The `partition` case of
`TestDeadlineThatPassesInAnOutageDropsTheBulletin` requires 503 for an id, and 410 during the partition for a bulletin without one.

**Cost.** The API no longer promises 410 for an id in an outage. The Go client and `quorate publish` always send an id, so they then retry until their timeout and report a refusal, not a drop.
A batch that got 207 there gets 504. Every 410 or 207 for an id waits for one poll after the deadline.

## No design keeps the whole promise

The API had promised three things:

1. A dropped request gets 410 by its deadline, even if the node has lost its quorum since it accepted the request.
2. After a 410, no earlier attempt with that id is delivered.
3. If a member's process ends, its standby takes over, and publishes with a quorum.

Take an id `x` with a deadline `D` that leaves time for a takeover, and three runs that are equal until an instant `t`:

| Run | The primary | The standby |
| --- | --- | --- |
| A | Accepts `x` at `t`, and is cut off from `t` until after `D` | Does not exist |
| B | As in A | Starts after `t`, and receives a delayed earlier attempt of `x` |
| C | Loses its host at `t`, and never saw `x` | As in B |

In A the primary cannot commit, so by 1 it answers 410. It has the same inputs in B, so it answers 410 there too. In C the standby delivers `x`, by 3.
The standby and the peers have the same inputs in B, so they deliver `x` there too. B then contradicts 2. The argument assumes nothing about the protocol, and holds with perfect clocks.

So each design gives up one of the three:

| Design | Gives up |
| --- | --- |
| 503 without a quorum, which is built | 1, for ids. No answer is wrong, and a repetition after the outage gets the record or 410. |
| A lease of length `L` | 1 for deadlines beyond `L`, and 3 for up to `L` after each takeover. |
| A reservation of the id before the node accepts the request | 1 in effect: the request of run A gets 503 all the same. And 3 for reserved ids. |
| A 410 that describes only this request, or a setting that declares that no standby exists | 2, with the setting once a firm replaces a host that is only cut off. That is a wrong answer. |

## Settled with the two-phase protocol

A relay now links a batch without its sender. So run A of a bulletin that has left the node cannot be told from one in which the group has delivered it, with or without an id or a standby.
Promise 1 therefore holds only for a bulletin without an id that never left, and the guarantees say so. In return the voters enforce `not_after`.

**Tests.** `TestDropOfAnIDIsReportedOnceAQuorumIsBack` is run A with the return of the quorum, and `TestUnsentBulletinIsDroppedWithoutAQuorum` is what remains of promise 1.
`TestBulletinThatIsDeliveredWithoutItsSenderIsNotReportedAsDropped` is the run in which the old 410 would now be wrong.
