# F77: a starved process calls its correct source too wide

**Found by** an independent model-run check: on two cores, `TestHiddenCertificatesAndMovingFaultsKeepThePromises` saw the verdict `too_wide` on a correct source.

**Cause.** A sample includes the round trip on the counter, and so any stall between the request and the reading of the reply. One stall of 500 ms made the signed anchor too wide.

**Fix.** A timer at the middle of each query shows whether the process ran. A poll that stalled, and timed out or became too wide, is discarded and repeated.
For shorter stalls, a reading that is too wide only through its round trip or age is pending, unless 16 samples in a row were.

**Wrong guesses.** The count of 16 and a late timeout seemed enough. Four real nodes, one of which ran for 5 to 18 ms in every 0.6 s, gave these verdicts in 70 samples:

| | `too_wide` | `unavailable` | `agrees` or `unknown` |
| --- | --- | --- | --- |
| Before | 67 | 2 | 1 |
| The count, and a timeout that fires late | 41 | 8 | 21 |
| With the timer at the middle | 0 | 0 | 70 |

**Tests.** `TestStalledPollsDoNotMakeSourceTooWide` in `internal/clock`, and `TestStalledPollIsDiscarded` in `internal/timekeeper`.

**Cost.** A faulty source of a node that stalls in every poll is `unknown`.
