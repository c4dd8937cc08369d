# F865: sources that answer with an error hid a common freeze

**Found by** a tester, in the review of [K80's fix](bug-K80-outage-at-a-freeze.md).

**How it showed.** Four processes froze together for 5 s under load, and their sources then answered with stratum 16 for 600 ms. In 3 of 3 runs, 101 to 237 stamps ended before their request was sent.
Before K80's fix it was 129 and 154. Sources that were silent instead gave none in 3 runs.

**Cause.** A member noted an outage only if its source was still responsive after the failed query had been counted. Any error but a timeout suspends the queries at once, and so does a timeout after recent losses. No vote then waited.

**Fix.** The state at the start of the query decides. `RATE` and `DENY` begin no outage: they are the rate limit that K80 leaves open. No stamp was early in 3 runs of that case, nor in 4 runs with two or three failing sources and freezes of 5 s or 100 ms.

**Cost.** While nearly all sources fail, publishes wait, as they do for silent ones. Errors from all sources for 1 s gave a gap of 1.1 s between acknowledgements at 4 and 13 members, in place of under 30 ms.
A single failing source costs a round trip, by [F866's fix](bug-F866-one-silent-source-stops-publishing.md).

**Test.** `TestCommonFreezeWithFailingSourcesGivesNoStaleVoteTimes` failed before.
