# F314: `POST /v1/roster` with a short `timeout` is always refused

**Found by** `TestByzantineMembersKeepPromises`, which starts a change with `timeout=1ms`. On a busy machine every attempt failed for 90 s. It is a regression of F313's fix.

**Cause.** The check now needs a report from `n-f` members, and the request's timeout ended those queries.

**Fix.** The queries of the check get at least 2 s. The answer is then 504, as before.

**Test.** `TestApplyWithATimeoutBelowARoundTripStartsTheChange` in `node`. **Cost.** Such a request can take 2 s.
