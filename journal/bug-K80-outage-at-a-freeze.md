# K80: an outage of the sources hid a common freeze

**Found by** a tester, with [F705](bug-F705-votes-give-up-on-a-short-outage.md).

**How it showed.** Four processes froze together for 5 s under load, and their sources then lost all packets, as after a migration. On 30 shared virtual cores at a load average of 320 to 420:

| Runs with stamps that ended 5 s early | 200 ms | 600 ms | 1,500 ms |
| --- | --- | --- | --- |
| Before | 1 of 3 | 3 of 3 | Not run |
| A wait only inside `QuerySource` | 1 of 3 | 1 of 3 | Not run |
| Now | 0 of 6 | 0 of 6 | 0 of 6 |

**Cause.** Three lost queries suspend the queries on demand, and the member then voted with its trusted time. A silent source was taken as a reason not to look for a freeze.

**Fix.** A member notes when a responsive source first loses a query. Until a round has begun two poll periods after that, each vote waits for a sample from after the loss, and covers it. The wait also ends if the node refuses time.
With more than `f` sources silent no such round exists, so the votes wait for the sources. With at most `f`, the round ends the wait. A vote only becomes later or wider, which the stamp rule already allows.

The first version passed its unit test and failed on real processes, since a voter does not call `QuerySource` while the queries are suspended. The test now asks `NeedsSample` first, as the driver does.

**Cost.** A source that falls silent holds its member's votes once, for 1 s at four members, and by calculation for up to two poll periods and `max_round_age`. It was 150 to 850 ms. Two runs each, with a client at each member:

| Each source in turn is silent | Longest publish before | After |
| --- | --- | --- |
| For 2 s | 77 and 122 ms | 67 and 119 ms |
| For 300 ms, beside a killed member | 378 and 381 ms | 494 and 520 ms |

No publish was refused. Larger groups were not measured.

**Tests.** `TestCommonFreezeWithAnOutageOfTheSourcesGivesNoStaleVoteTimes` failed before. Two tests required that a vote give up on a silent source, which is this bug:

- `TestSilentSourceDelaysFewCalls` allows one delayed call of 1.5 s, in place of two of 850 ms.
- `TestSlowSourceDelaysACallByTwoRoundTripsAtMost` allows 350 ms for the first call after a source has become slow, and requires a sample from it. The later calls keep their bound.

A review [found both changes avoidable](bug-F866-one-silent-source-stops-publishing.md#review-of-the-two-eased-tests), and has undone them. It also found [F865](bug-F865-failing-sources-hide-a-freeze.md).

## Still open

More than `f` members send no queries when the freeze begins: their sources limit the rate, or an earlier outage has suspended the queries, for up to an hour if it looked like a ban. Let `S` be a quorum with the sender and the relay, in which `f+1` send none.

- **Run A.** Nothing freezes. A client publishes at the true time `t`, just after a poll of each of those members.
- **Run B.** The same until just before the request. `S` then freezes for `d`, and the request arrives at `t+d`. Messages from outside `S` are slow in both runs.

Until its next poll, each of those members has the same memory, counter values and messages in both. So a vote before that poll is the same, and ends `d` early in run B. In run A an earlier query may exceed the server's limit.
The poll does separate the runs, so this is a choice of cost. A wait for it [was measured](bug-K80-F556-F558-samples-for-every-statement.md#f556-no-default-has-all-three): a median publish of 966 ms, and 20% refused.
At the poll period of 2 s that a stock ntpsec needs, the wait reaches `block_lifetime`, so blocks would expire. `TestCommonFreezeWithRateLimitedSourcesGivesNoStaleVoteTimes` is expected to fail.

**Review of that pair.** It holds for sources that limit the rate. In run B the other members of `S` do see the freeze, but they are at most `f`, and so could be liars. If they are honest and `d` exceeds the voting time, they withhold their votes,
so a long freeze needs a whole quorum that is faulty or sends no queries.

It does not cover the suspension after an outage. Such a server limits nothing, and the suspension is the node's own guess. The polls are 250 ms apart there, so a wait for one would be slow, but below `block_lifetime`.
That case needs only ordinary faults: all sources were silent for 4 s, and a freeze about 12 s after their return gave 74 and 32 early stamps in 2 of 2 runs. It is open, and no fix was tried. `TestCommonFreezeAfterAnEarlierOutageGivesNoStaleVoteTimes` is expected to fail.
A shorter first suspension would narrow it, at the price of more bans by a server that does limit the rate (F556).
