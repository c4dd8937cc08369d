# F325: the probe of an old address uses up the timeout of the successor check

**Found by** a model-run tester. Two of four members had moved, and their old addresses accepted connections and never answered.
`POST /v1/roster` with a `timeout` of 1 ms or 3 s refused their key rotation with 503 `no_quorum`, although both were connected.

**Cause.** The check asked over a member's connection, and probed the address from `set-address`, only after the probe of the old address had failed. That probe can outlast the check's timeout.

**Fix.** The three queries start together. The rules that choose among their answers are unchanged.

**Option not taken.** Giving the first probe a part of the remaining time needs another constant, and takes that time from a slow host.

**Test.** `TestChangeOfMovedMembersWhoseOldAddressNeverAnswers` in `node`, for new keys and for new legal names. Both cases fail without the fix.
In that run the rotation passed the check after 69 s of attempts, and a peer adopted the old addresses. The tester's script now gets 504, and the group adopts the successor.

**Cost.** Each check also asks the connected members whose probe succeeds. It still waits for the probe of the old address.
