# F315: after a declared loss, `/v1/outcome` without `from_time` answers 503 for good

**Found by** a model-run tester, as a remainder of F302. The documents promise 410.

**Cause.** Without `from_time`, a second search included the skipped bulletins. Its "not fetched" took precedence over the loss.

**Fix.** That search is left out if the lost gap may have the id.

**Test.** `TestOutcomeWithoutFromTimeDoesNotWaitForALostGap` in `api`. **Cost.** None.
