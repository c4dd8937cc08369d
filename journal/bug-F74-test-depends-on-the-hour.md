# F74: a test of two processes depends on the hour

**Found by** an independent model-run check: `TestSupersededProcessDeliversNoIDTwice` timed out in a full run on a busy machine, and passed alone.

**Cause.** The test switches off the second process's fence, and waits until it has superseded the first. The first term's number derives from the hour. If the relay changes
once and the member holds the lowest ticket, its peers discard that ticket, since they see two processes. The first process does not, relays for itself, and always opens again before the second's entry is certified.

**Is the system right?** Both tests of `two_processes_test.go` ran with a forced change of relay, once for each hour of one day.

| Test | Passed |
| --- | --- |
| With the real fence (`TestSecondProcessIsFencedUntilTheFirstEnds`) | 24 of 24 |
| Without the fence, as the test was | 20 of 24; the others timed out |
| Without the fence, and the first process discards its own ticket | 48 of 48 |

With the real fence the first process keeps publishing and the second takes over when it ends, in those four hours too. Nothing promises that a process which ignores its fence wins.

**Fix.** The test tells the first engine that its key is in use twice. Its timeout, workload and assertions are unchanged.

This test also passes without `recheckIDs`. `TestIDsAreLookedUpAgainInAnotherIncarnation` fails without it.

**Cost.** None: the product is unchanged.

**A second race, also the test's.** With 16 runs on each core, 7 of 475 failed: the first process did not refuse a publish as fenced. In all 7 it had signed an opening entry
between its supersession and its fence, and that entry was certified later, so it owned the next incarnation. The fence only stops new opening entries, and no safety property depends on it.
No run delivered an id twice. The test now requires the refusal of a request during which the process stayed fenced, and counts the ids of all other attempts.
