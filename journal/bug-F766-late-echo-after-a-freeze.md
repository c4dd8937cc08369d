# F766: members that had noticed a common freeze helped to certify an early stamp

**Found by** a tester, on real processes, as a regression of a change that came with [F606](bug-F606-lost-queries.md)'s fix.

**How it showed.** Four members froze together for 5 s. The relay was faulty, and one honest member sent no queries on demand, as with a rate limit. A bulletin that was published after the freeze
got a stamp that ended 5 s before its request, in 3 of 3 runs. It was delivered once the time had been reset. Commit e9c346de gave none in 3, and neither did the control, in which that member had its queries.

**Cause.** A member whose sample was past the block's expiry withheld its vote. The change let it echo a block of only fresh links, with the expiry as its time, since a late vote certifies no stamp.
But a certificate needs `q` votes, of which only `f+1` are timely. So `f+1` faulty or unaware members sufficed, where it had taken `q`. That is beyond the assumption on freezes, as all of K80 is.
An honest relay counts such a vote only just before the expiry, so runs without a faulty one showed nothing.

**Fix.** The change is undone. For a freeze that ends before the block's expiry, `f+1` suffice as they did before.

**Cost.** A source that jumps ahead by over 1.5 s again withholds its member's echoes until a round has outvoted it, for about a second. By reading, an honest relay had deferred them for as long.

**Tests.** `TestEchoIsWithheldIfItsSampleIsAfterTheExpiry` failed before. It replaces the case of 5 s in `TestEchoWaitsForASampleFromAfterItsBlock`, which required the late echo.

**What held.** With all or some sources silent for 80 or 400 ms after a freeze, neither commit gave an early stamp in 8 runs each. [F705](bug-F705-votes-give-up-on-a-short-outage.md)'s two bounds are those of the earlier commit again.
