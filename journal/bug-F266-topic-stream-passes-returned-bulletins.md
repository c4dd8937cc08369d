# F266: a topic stream reports returned bulletins as passed

**Found by** a model-run tester of F245 and F247. Lost bulletins returned while ten subscribers of a topic waited beyond the gap. Two to four of them skipped those bulletins, without an error.

**Cause.** All streams share one snapshot of the last records. Another stream had refreshed it with a returned bulletin, and this one's next progress line named that as passed. The client then resumed after it.

**Fix.** `HasPassed` makes the same check of the lost bulletins as the stream's other methods.

**Test.** `TestStreamHasNotPassedLostBulletinsThatReturn`. **Cost.** None.
