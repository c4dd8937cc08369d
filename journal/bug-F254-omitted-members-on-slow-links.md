# F254: on slow links a faulty sender keeps the members that it omits from being live

**Found by** a model-run tester of [F230's fix](bug-F230-no-catch-up-on-slow-links.md). With 13 members at 1 MB/s, a faulty sender relayed three bulletins a second to a quorum only.
The four omitted members lagged by 7 to 15 bulletins, and were not ready in about 85% of the polls.

**Cause.** A member waited for half of the relay timeout before it fetched a claimed link. On slow links that timeout allows for large blocks, and was 3 to 4 s while a cycle took about 10 ms.
The lag poll needs each link within about half of the maximal lag of 2.5 s.

**Fix.** On slow links the wait is at most an eighth of the maximal lag, or twice the running or last long cycle if that is more. It remains at least two usual cycles.
With 30 kB and with 10 kB, the omitted members then lagged by at most 4 bulletins, and were ready in all polls of one run each.

**Failed attempt.** The eighth alone. Members then fetched large blocks that were still in transit, and some lost their time in `TestGroupKeepsTimeAndDeliversAfterADropInBandwidth`.
With the cycle in the rule, that test gives the same figures as without the fix, for three seeds.

**Test.** `TestMembersThatASenderOmitsStayLiveOnSlowLinks` in `sim`.

**Cost.** On slow links, a member that is 0.3 s behind the others can fetch a link that a block would have brought.

**Not fixed.** A faulty relay can help the sender: see [F264](bug-F264-unconfirmed-link-on-slow-links.md).
