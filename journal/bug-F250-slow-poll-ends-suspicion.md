# F250: a slow poll ends the suspicion of a source that is not repaired

**Found by** a model-run review of the fix for F213, which once saw a repair that was 3 ms off believed under load. The code before that fix has it too. **Fixed.**

**How it showed.** Four sources jumped by 5 ms and stayed there. After 40 s their replies took 40 ms for 2 s, and four processes then served time 3 to 4 ms ahead. Without the delay they refused.
A jump of 100 ms, with a step to 6 ms during the slow replies, gave errors of 4 to 5 ms. With the fix both are refused. In the simulation, one poll of 6 ms at the jump or at the step suffices.

**Cause.** A slow poll widens its sample, mostly on one side. The sum of the steps took that sample's middle for good, and its half width as the tolerance. The width also passed for a grown error bound.
One round with such readings then ended the latch.

**Fix.** A poll is slow if it takes more than twice the shortest round trip plus 1 ms. It can start a suspicion, but not end one. The next usual poll corrects the sum of the steps and decides on the repair.
Only the bound that the source claims can cover its offset.

**Rejected,** by reasoning. Discarding slow samples would hide a jump. Reversing a release later is too late, because a round has moved the reference by then.

**Tests.** `TestSlowPollsHideNoRemainderOfRepair` and `TestSlowPollsHideNoJump` failed before.

**Cost.** A repair counts with the first usual poll. If the path has become slower for good, that takes 16 polls, provided that the slow samples show the step or `f+1` other readings agree.
Otherwise only the line through the samples shows the repair, after several times the length of the refusal (F269).

**Limit.** The slower round trip is then the usual one, and part of the uncertainty within which a lie is undetectable (K2).
