# F866: one silent source stopped publishing while `f` members were down

**Found by** a tester, in the review of [K80's fix](bug-K80-outage-at-a-freeze.md), which caused it.

**How it showed.** Three clients published beside `f` killed members, and one source fell silent. That is `f+1` faults, so time ends with the last round. But publishing used to go on until then, and now stopped at once.
The longest gap between acknowledgements, on 30 shared virtual cores at a load average of 80 to 210:

| Members, outage | Before K80's fix | With it | Now |
| --- | --- | --- | --- |
| 4, 3 s | 1.7 s | 3.6 s | 1.7 s |
| 13, 3 s | 1.8 and 1.2 s | 3.6 and 3.6 s | 1.9 and 1.5 s |
| 101, 8 s | 5.0 and 4.5 s | 10.3 and 10.7 s, and 8 answers of 504 | 4.9 and 5.2 s |

With no member down, one silent or lossy source gave gaps of about 20 ms at 4 and 13 members in all three versions.

**Cause.** The vote waited for its source or for a later round. A round needs `n-f` sources, so there was none.

**Fix.** The vote also starts a freeze check, and covers its result. That asks the peers for new samples, and a peer in an outage replies only after its own wait.
So the first stale result needs `f+1` peers that are faulty or do not notice the freeze, whose votes would already give an early stamp. The messages are unchanged.

**Cost.** One shared check for the votes of a member in an outage, until a round ends that. An outage of all sources still holds publishes until a poll succeeds:
0.4 to 0.5 s for one of 300 ms, and 1.6 s for one of 1 s, also at 101 members. Before K80's fix those gaps were 0.15 to 0.5 s, and 0.8 to 1.1 s.

**Tests.** `TestSilentSourceBesideAnAbsentMemberDelaysFewCalls` failed before. `TestPeersRevealAShortCommonFreezeToAMemberWhoseSourceFails` covers the check's result.

## Review of the two eased tests

K80's fix said that both tests required the bug. They did not: each has one bad source beside three good ones, which can show that nothing froze. Both easings were avoidable.

- `TestSlowSourceDelaysACallByTwoRoundTripsAtMost` is as it was before, with 200 ms for every call.
- `TestSilentSourceDelaysFewCalls` allows two calls of 850 ms again, plus 0.4 ms for one round trip to the peers. Only that round trip is a cost of the right answer.

## Second review

A tester who wrote neither change accepts the new bound of `TestSilentSourceDelaysFewCalls`. Its phases, workload, duration and count of two delayed calls are those from before K80's fix.
With the former bound it fails with a call of 850.4 ms. The 0.4 ms are exactly one simulated round trip, so the bound has no slack. The test is less strict by that much:
the former call ended without any sample, which was K80. The round trip is the cost of asking the peers only after the source has been given up. A check that began earlier might hide it, and was not tried.

That review found [F890](bug-F890-freeze-checks-in-a-loop.md). With its fix, common freezes of 5 s or 100 ms with failing sources gave no early stamp in seven runs beside `f` members that
answered checks with a stale time or zero, at four and seven members, nor in two runs beside a member of release 97a26c95. The load average was 260 to 560, so a run had only 44 to 201 bulletins.
Before K80's fix, 1 of 3 runs beside the stale member had early stamps, so these runs are weak evidence.
Beside two of seven members that answered checks an hour ahead or not at all, no publish failed in outages of one or all sources.
Publishing resumed after a change of roster, and after a stop and restart, during an outage of all sources.
