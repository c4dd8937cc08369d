# F311: on a slow downlink a member fetches each link from all peers, and falls behind

**Found by** a model-run tester of [F255's](bug-F255-large-links-fetched-several-times.md) and [F294's](bug-F294-outdated-reply-time-delays-fetches.md) fixes. It predates both.
One of 7 members, at 200 kB/s, returned 4 MB behind while a sender published bodies of 250 kB at 30% of that rate. No member was faulty.
In 120 s it received 24 MB and delivered at most 4 MB, in three of three runs. With 13 members at 300 kB/s, the lag grew in five of five runs.

**Cause.** Once one copy from each peer takes longer than 5 s, every fetch expires. An expired reply did not raise the retry timeout.
The expiry also discarded the peer's claim, whose renewal waits behind the reply. At most `2f` claims were then due, which ended the backoff, so each peer was asked again as soon as it had replied.

**Not fixed.**

**Test.** `TestMemberOnSlowDownlinkCatchesUpUnderLoad` in `sim`, marked as a known bug.
