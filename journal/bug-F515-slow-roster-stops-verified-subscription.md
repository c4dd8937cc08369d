# F515: a verified subscription never starts if the roster needs over one maximal lag

**Found** by a model-run tester. With 16 epochs and a link that needed 4 s for the roster file, `subscribe --roster` exited with 1 each time, although its own roster was current. A follower on an equal link became live.

**Cause.** The feed downloaded all epochs in each attempt, under a timeout of one maximal lag that never doubled.

**Fix.** It asks for an attestation of its own last epoch first, and downloads the epochs only after a refusal, under the timeout that doubles.
`Subscribe` does the same after a download has timed out. A silent node refuses nothing, so its timeout stays.

**Cost.** `Subscribe` fails after two maximal lags for each silent node, if all are.

**Tests.** `TestVerifiedSubscriptionStartsOnALinkThatIsSlowForTheRoster`, `TestVerifiedFeedDownloadsALaterEpochOverASlowLink`.
