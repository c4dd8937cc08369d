# K24: slow links interrupt time

**Found by** the project's own list of limits.

**Open.** [The entry for F75](bug-F75-drop-in-bandwidth.md) has the cause and what was fixed. A downlink below the group's load was not tried.

**Test.** `TestGroupKeepsTimeIfALargeBlockMeetsADropInBandwidth`, an expected failure.
