# F855: freezes in turn below the round trip stop time

**Found** in the simulator, while measuring the cost of [K2's fix](bug-K2-peer-counters.md#only-a-proven-change-adds-up). It has not been tried on real processes, and is open.

**How it showed.** Four members had round trips of 40 ms, and correct sources of ±220 ms. They froze in turn for 30 ms, 3 s apart, eight times each. All sources then became precise at once.
In 3 of 3 seeds the group still refused time 10 minutes later, with and without that fix. Freezes of 10 ms caused refusals of 95 s in two seeds, and over 10 minutes in one. Freezes of 45 ms, local links or sources that stayed precise caused none.

**Cause,** by reading. [F695's fix](bug-F695-freezes-in-turn-under-wide-sources.md) widens the earlier time only after a step that two pongs prove. A step below the round trip is not proven, so the precise sources look like a common jump.

**No fix tried.** A widening by the round trip in each period is the sum that K2's fix has removed, and gives wrong answers.

**Test.** `TestShortFreezesInTurnOnSlowLinksCauseNoLastingRefusal` is expected to fail.
