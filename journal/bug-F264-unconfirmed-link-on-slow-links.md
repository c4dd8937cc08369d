# F264: on slow links a faulty sender and a faulty relay keep all members from being live

**Found by** a model-run search in the simulator for siblings of [F254](bug-F254-omitted-members-on-slow-links.md). It was not shown on real nodes.
With 13 members at 667 kB/s, a sender has one link certified, and the relay ignores the certificate. Some honest member is then not current for 36 of the next 40 s.

**Cause.** The finisher waits for eight relay timeouts. [F119's fix](bug-F119-not-live-between-sites.md) shortened that only on fast links.

**Attempts, undone.** Each applied the short delay on slow links while at most `f` senders have overdue links. The first two preceded the cycle in F254's rule, which alone caused one such failure.

| Delay | Not current for | `TestGroupKeepsTimeAndDeliversAfterADropInBandwidth` |
| --- | --- | --- |
| Half of the relay timeout | 0.2 s | Members lose their time in two of three cases |
| Four usual cycles, or an eighth of the maximal lag | 0 s | The same |
| Eight of the longest recent cycles, or an eighth of the maximal lag | 0 s | Passes, with one seed |

I did not keep the third, for two reasons that come from reading. The faulty relay sets the length of the cycles, so it could restore the long delay, and F254's wait with it.
And a timer that starts just before a large block expires twice during it, after which every member sends the links to all peers.

Two later attempts avoid both: only a link's first attempt, which sends no links, has the short delay, and the delay does not follow the longest cycle.

| Delay of the first attempt | Not current for | The same bandwidth test |
| --- | --- | --- |
| Half of the relay timeout | 0.5 s | Passes with seeds 1 to 3, with the same deliveries in eight of nine cases |
| An eighth of the maximal lag | 0 s | Passes with seeds 0 to 7, but delivers 7 to 24% fewer bulletins with each |

Neither is kept. The first leaves refusals, and the second slows a congested group without faulty senders. With either, faulty senders could presumably make many members relay a block
for each further link, on links that are already full. That load was not measured, nor were large links or real nodes.

**Fix.** Evidence replaces the wait. A first attempt has the delay of an eighth of the maximal lag if the relay is idle, or if a link that was locked later has been delivered.
An honest relay confirms links in order, however congested it is, so the bandwidth test delivers exactly the same bulletins as without the rule, in all three cases.

**Limit,** by reading. A relay that always has a block in flight, and has no link at all delivered, still gets the long delay. So does a link that most voters lack.

**Test.** `TestMembersOnSlowLinksStayLiveIfTheRelayIgnoresACertifiedLink` in `sim`, with an idle relay and a busy one.

**Marked test (K330).** `TestMembersOnSlowLinksStayLiveIfTheRelayAlwaysHasABlockInFlight` confirms the first limit. The relay repeats the confirmation of a delivered link, holds each certificate, and no honest member publishes.
With a hold of 0.2 to 1.2 s, an honest member is not current for 17.9 of 20 s, and the relay keeps its term. With 0.1 s, or an idle relay, all stay current.
