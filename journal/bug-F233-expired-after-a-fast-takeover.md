# F233: 410 `expired` for an id that a standby had just delivered

**Found by** one failure of `TestNodeThatWasCutOffDoesNotDropWhatItsStandbyDelivered` under load. Its output was not available, so this is its likely cause, not a proven one.

**How it showed.** On real processes with a `block_lifetime` of 500 ms, a node was cut off and a second process with its key was started. That one delivered an id after 0.65 s.
The first then answered a repetition with a passed deadline by 410, in 6 of 6 tries. With the default of 2 s and a paused first process, it did not show.

**Cause.** The [fix of F18](bug-F18-expired-across-processes.md) confirmed a drop only at a node that was not live or knew of a second process. A node stays live for 2.5 s after its last poll,
and takes 1.4 s to notice a lost quorum. Nothing makes a takeover last longer.

**Fix.** No time window is left. A dropped id is reported only once the node's store is complete through the request's admission, has no later opening entry than the process's own,
and lacks the id. A record that the same request has delivered proves as much. The check follows the request across epochs.
Without that proof, a node that has lost its quorum, time or disk answers 503: this request is not published, and nothing is said of earlier ones. All 6 tries then got 503 `no_quorum`.

**Options.** A node that was cut off just before a request cannot tell whether a standby has taken over. So it must refuse, unless every takeover waits out a lease.
The lease would delay each restart's first publish by the maximal lag. A shorter window, or a confirmation only while there is a quorum, keeps the wrong answer.
A poll for each request with a deadline would confirm sooner, but would load the peers for bulletins that are not dropped.

**Tests.** `TestLiveNodeDoesNotDropWhatItsStandbyHasJustDelivered`, which failed in 3 of 3 runs without the fix, and `TestDropWithoutAQuorumNeedsAnEarlierConfirmationOrNoID`, in `internal/node`.
The `partition` case of `TestDeadlineThatPassesInAnOutageDropsTheBulletin` now takes its branch for a refusal, so the second test requires the 410 after the loss of the quorum.

**Cost.** A request with an id that arrives after the quorum is lost, or before the next poll, gets 503 where it got 410. Up to 100 members, the peers' announcements serve as that poll every 0.67 s.
A 410 for an id whose deadline has passed waits for one poll.
