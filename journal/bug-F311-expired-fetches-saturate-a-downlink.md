# F311: on a slow downlink a member fetches each link from all peers, and falls behind

**Found by** a model-run tester of [F255's](bug-F255-large-links-fetched-several-times.md) and [F294's](bug-F294-outdated-reply-time-delays-fetches.md) fixes. It predates both.
One of 7 members, at 200 kB/s, returned 4 MB behind while a sender published bodies of 250 kB at 30% of that rate. No member was faulty.
In 120 s it received 24 MB and delivered at most 4 MB, in three of three runs. With 13 members at 300 kB/s, the lag grew in five of five runs.

**Cause.** Once one copy from each peer takes longer than 5 s, every fetch expires. An expired reply did not raise the retry timeout.
The expiry also discarded the peer's claim, whose renewal waits behind the reply. At most `2f` claims were then due, which ended the backoff, so each peer was asked again as soon as it had replied.

Traces showed two further causes. F294's limit on outdated reply times cuts the retry timeout to 0.83 s whenever the member reaches an old claim, although one link takes 1.25 s.
And the reply size doubles after a reply of 3 s. The next reply then expires, and so never halves the size.

Five changes were tried:

- A: the first reply to an expired fetch raises the reply time if it advances a chain.
- B: a peer with an expired fetch still counts for the backoff.
- C: a peer's time is outdated at its latest claim before the fetch, instead of its oldest.
- D: no limit on outdated times. That undoes part of F294's fix, and served only the diagnosis.
- E: the size does not double after a reply of over 2.5 s.

| Changes | Simulated: missing links after 10 min, 7 and 13 members, three seeds | Processes: lag in MB after 120 s, 7 members, each run | The same, 13 members |
| --- | --- | --- | --- |
| None | 79 and 173 | 7.0 | 6.5 |
| A | 4, and 6 to 8 | 5.0, 5.5; and 5.25 after 360 s | 5.5, 6.25 |
| A, B | 3 to 5, and 7 to 8 | | |
| A, C | 3, and 3 to 6 | 4.5 | 3.25 |
| A, B, C | 3 to 4, and 3 to 4 | 5.0; and 6.25 after 360 s | |
| A, B, D | 0 and 0 | 5.5 | |
| A, C, E | | 0 after 158 s | |

The machine was heavily loaded. Only A, C and E together caught up as processes, in one run. No change was kept, for these reasons, which come from reading the code.
C lets silent faulty peers cost 5 s each for a longer time. E would keep replies at the smallest size if the peers' disks cause the delay.
A alone passed the tests of F254, F255 and F294, but the member does not catch up, and a faulty peer can defer the reply that raises the timeout to a moment of its choice.

**Test.** `TestMemberOnSlowDownlinkCatchesUpUnderLoad` in `sim`.

**Closed** by [the choice of a supplier by its rate](supplier-choice.md), which replaces the rules above.
