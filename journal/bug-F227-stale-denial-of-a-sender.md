# F227: a stale node denies a sender without `may_be_partial`

**Found by** a model-run tester's record of clients' requests. A node that had missed a roster change, and reached no peer, answered `allow_stale=true` with "is not a member of the roster" for the new member.

**Cause.** `allow_stale` skipped the confirmation of an unknown name, and nothing qualified the handler's error.

**Fix.** Unless the node is live, that error states `may_be_partial`, and its text gives the reason. The status and the code stay.

**Test.** `TestStaleDenialOfASenderMayBePartialUnlessTheNodeIsLive`. **Cost.** None.
