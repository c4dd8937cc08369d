# K317: faulty senders prolong a closing with hidden chains

**Found by** reasoning about the [closing](two-phase-closing.md), and reproduced on real processes with the behavior `proposer-locks`.

**How it showed.** Two liars of 7 gathered chains of 1.25 MB for a minute. With honest uplinks of 20 Mbit/s, the group had not closed its epoch after 200 s in three runs of three.
The scenario pauses one honest member for 3 s. Without that, the first ballots ended before the liars' chains had arrived.

**Cause.** Each ballot's proposer offered the best chain that it had seen, and a ballot cannot outlast a block lifetime. Each ballot also repeated the requests for chains that were still on their way.
Their copies filled the connections, on which statuses and time rounds waited behind them.

**Fix.** The prepare rule is unchanged, and so is the model: a voter prepares any head that it holds and that covers its seal.

- Once rivals have twice replaced one sender's chain, a member works in cycles of 4 to 64 block lifetimes, aligned by trusted time. It merges chains in the first quarter, and requests none in the second.
  In the second half it fetches the chains of the first proposal, and proposes those heads again. If an honest member has made that proposal and half a cycle carries it, the closing ends, whatever the liars reveal.
- A member asks a peer for tips once for each of its statuses, and answers no request of an expired ballot.

| Option | Why not |
| --- | --- |
| Propose the chains of the ballot's start | The liars give each honest member one. |
| Take one chain from each peer, as its sealed one | Each liar has one for each honest proposer: 820 ballots at 61 members. |
| Keep the proposal with the lowest ticket so far | It needs no cycles, but the wait for a lower ticket has no finite mean. |
| Cycles in every closing | After a long outage, a returning member's lock would wait for the next cycle without any liar. |

**Wrong guesses.**

- No stage for draining is needed. That passed the marked test, whose messages overtake each other. With ordered connections, a member behind a backlog retained another proposal than the rest, and the closing outlasted 30 chains in 18 of 24 runs.
- A proposer can repeat the heads that it would prepare at once. The liars' last reply is never synced by then.
- A member can begin a cycle at its first ballot. The backlog takes its trusted time away just then, so it now joins late.

**Measured,** on a shared 32-core machine with a load average of 150 to 310. The time is from `apply` until all are ready.

| | Before | After |
| --- | --- | --- |
| 7 members, 20 Mbit/s | Over 200 s, three times | 33, 38, 88 and 91 s |
| Simulation: chains revealed, if one takes longer than a ballot | All 30 in 11 of 12 runs | At most 33 of 300 in 60 runs |

**Cost.** A member can hold a third chain of each sender. Once liars have started the cycles, a closing that needs a further lock can wait for up to three quarters of a cycle, 96 s by default.
So can one whose retained proposal is a liar's. No message changes. Members of the earlier release go on requesting every tip.

**A tester's runs,** with 7 members, two of them `proposer-locks`, at a load average of 190 to 600. No run that closed broke a promise.

| Time from the seal to the adoption | Without cycles | With cycles |
| --- | --- | --- |
| Fast links, median and maximum of 10 runs | 2.4 and 3.9 s | 2.5 and 4.9 s |
| 80 Mbit/s, one run each | 29 s | 13 s, and 30 s with two honest members of the earlier release |
| 20 Mbit/s, one run each | | 191 s with two honest members of the earlier release, over 200 s with four |
| Fast links, from the return of the quorum after an outage | 10 s after 36 s, 4 s after 100 s | 12 s after 36 s, 10 s after 70 s, 4 s after 100 s, 30 s after 130 s |

The first row compares the fix with its parent, and the others with the earlier release.

**Limits.** The bound needs links that carry one window of each faulty sender to all voters in 64 s. By calculation, that is about 125 Mbit/s at 61 members and 1.25 MB a chain. Liars can still take a share of an uplink with requests of their own.

**Tests.** `TestClosingEndsBeforeAFaultySenderHasRevealedAllHiddenChains`, which now also has ordered connections, and `TestRetainedProposalExcludesNoLockForLongerThanACycle`.
