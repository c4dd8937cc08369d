# K340: marked tests that could not fail

**Found by** a review of the tests. `knownbug.ReportRace` only logged, although its last users were seeded simulations.

**Fix.** It is removed. The tests of K27, K29, K31 and K160 try up to 16 seeds, stop at the first that shows the bug, and fail if none does.
With one fixed seed, any change of the order of events could have reported a fix. K24 already had a test that fails without the bug.

**Measured.** K27, K29 and K31 occur with seed 0, and K160 with seed 1. Of the 12 runs of `TestGroupKeepsTimeAndDeliversAfterADropInBandwidth`, 5 have a wait of over 8 s (8.0 to 10.5 s).
At 97a26c95, 2 had. That test fails at 7.
