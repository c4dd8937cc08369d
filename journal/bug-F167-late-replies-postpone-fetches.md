# F167: one member's late replies postpone all fetches

**Found by** a model-run tester with one faulty member of four. **Fixed.**

**How it showed.** The member answered 38 fetches, each later than the last. The roster change that removed it then paused publishing for 32 s, in place of 0.4 s.

**Cause.** A node asks another peer after twice the mean reply time. Each sample was bounded by twice that mean, so a member that alone supplied its own links could raise it to 5 s.

**Fix.** The wait is also bounded by the time that the last replies of `f+1` peers have taken. Replies that brought nothing new count for that, so a slow downlink still reaches the bound.

**Options.** Counting samples only while `f+1` peers claim links fails, since that is the normal state under load. A wait for each peer lets a liar with short replies starve the slower honest ones.

**Test.** `TestLateRepliesOfOnePeerPostponeNoFetchFromAnother`: 9.1 s without the fix. The tester's script failed before it, and now takes 0.4 s.

**Cost.** Until `f+1` peers have replied, slow replies cause more repeated fetches. Simulated catch-ups with replies of 20, 120, 400 and 900 ms took 1.3, 7.4, 24.5 and 60.9 s before, and 1.3, 7.4, 24.4 and 54.9 s after. That simulation has no shared downlink.
