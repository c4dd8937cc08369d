# F320: a test's search meets a lapse of trusted time

**Found by** model-run repetitions of `acceptance` on two shared cores, at load averages of over 100. In three of five runs, one search got 503 `catching_up`:
in `TestPublishKeepsContentAtItsLimits`, `TestClosingSurvivesACrashAndWipesInTurn` and `TestRandomFaultsKeepPromises`.

**Cause.** By the nodes' logs, the replies of the tests' NTP servers timed out, and trusted time lapsed. A node must then refuse a search, but `queryRecords` required an answer to its first request.

**Fix.** It repeats a search that gets `catching_up` only if that node refuses time, or has done so within 5 s. Any other refusal fails at once, and the result must be complete, as before.

**Rejected.** Repeating every refused search would hide refusals such as that of [F317](bug-F317-final-search-precedes-the-history-fetch.md).

**Wrong guess.** The NTP servers might wait behind the test process's other goroutines. With `GOMAXPROCS` of 16 instead of 2 in that process, the nodes logged 84 lapses instead of 91, in one run each, including the intended ones.

**Review.** A second reader found the first version eased: after one explained refusal it repeated any for 90 s. Now each refusal needs a lapse.

**Remainder.** The cause of the lapse is not checked, so this request no longer shows a lapse that the product causes. Other single requests of the package can meet such a lapse too. The final export of `TestRandomFaultsKeepPromises` did once, on two cores that other jobs shared at a load average of about 70. That request is unchanged, since a repetition would ease it.

**Test.** `TestSearchIsCompleteAfterALapseOfTrustedTime` silences the sources, and fails without the fix. **Cost.** That test takes 7 s.

**Reverted.** The repetition hid any lapse that the product itself causes, in every test that searches. `queryRecords` again requires an answer to its first request.
The test now requires that the first search after `/readyz` is 200 succeeds and is complete. A machine that withholds the NTP replies for a whole `max_round_age` can fail these tests, as it can the package's other single requests.
