# F503: false replies starve the repetitions of the lag poll

**Found by** a model-run check on real processes, with 10 faulty members of 31. One replaced a lock as in [F502](bug-F502-replaced-locks-prevent-attestations.md),
and all answered each poll with heights of 0 after 17 ms. A member with 25 to 40 searches a second refused about 95% of them, and was not ready for a fifth of the time.

**Cause.** Each honest reply has the replaced lock, so it counts only after `Poll.repeatRequests`. That shares `demandRate` with `sendDemandedRequests`, and has half of its burst.
A faulty peer is reached at once, and is asked again for each demand. Those requests keep the debt above the repetitions' burst.

**Fix.** The repetitions have a rate of their own, which no reply can spend on demands. They take turns, and each peer has one in a repeat interval, so the faulty peers get at most a third.

**Cost.** A member can send 300 requests a second, where it could send 200.

**Test.** `TestFalseRepliesDoNotStarveTheRepetitionsOfAPoll`.
