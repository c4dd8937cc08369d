# Open bugs of restores, limits and speed

This is the state when they were found. Most are fixed since: `git grep -w LABEL journal` finds the fix, and docs/known-issues.md has what remains.

Model-run checks and measurements found these on real processes. No fix was tried in the product. Each test shows one case of its row, and is expected to fail.

| | How it shows | Cause | Direction | Test |
| --- | --- | --- | --- | --- |
| F462 | A working bucket is unavailable: with many files (the test), during an adoption behind 25 Mbit/s, or for 16 minutes after one dead HTTP/2 connection. | One timeout of 5 s covers all pages of a listing, and each of ten concurrent reads of 2 MiB. The transport sends no HTTP/2 pings. | Time out on a lack of progress, cache listings, and use HTTP/1 or pings. | `TestListingOfManyPagesDoesNotTimeOut` |
| F471 | `latest_per_key` with a prefix of millions of topics takes up to 945 MiB, and stops all reads for up to 35 s. | `seriesScan.prepareScan` loads every topic in one step, which holds the time slice and the archive's lock. The test counts those topics. | Stop at `MaxTopicCount`, and then leave `topicBits` nil. | `TestLatestPerKeyWithAPrefixLoadsABoundedNumberOfTopics` |
| F472 | The export of a quiet sender from a bucket fails with "the response stalled". | `ExportWriter` writes only once it has 1 MiB, and each link costs three requests. The test has slow reads of a disk instead. | End and flush a segment after some seconds, and cache listings and indexes. | `TestExportOfAQuietSenderFromASlowArchiveDoesNotStall` |
| F473 | With a third of 151 or 301 members silent, time is 1.3 to 1.9 s wide, and publishes are refused. It stays narrow if they are stopped instead. | In the simulation, the rounds after a failed one wait up to three times `stragglerTimeout` for the silent members' nonces. That gives the measured 1.25 s. The real runs were not traced. | Do not lengthen the wait for members that answered no earlier full wait. | `TestSilentThirdOfALargeGroupDoesNotWidenTime` |
| F474 | At 61 members with 20 silent, pauses of honest ones cause 40 changes of relay in 12 s (the test). On separate machines, 301 members refuse 29 to 82% beside a faulty third. | Each quorum needs the paused member, and the others take the delay for the relay's. The refusals at 301 are untraced. | Raise the timeout when a change has not helped. | `TestPausesOfNeededVotersReplaceNoRelay` |
| F482 | Stalled readers of `/v1/evidence/links` (the test), idle TLS connections and unread responses to publishes each take a node beyond 256 MiB. | A frame has no `Content-Length`, and so takes no lease from `responseLimits`. Idle connections and responses to publishes are not charged. | Take a lease for each frame and response, and close idle connections with large buffers. | `TestFramesOfStalledFollowersFitTheLimitForLargeResponses` |
| K325 | A restarted node that pauses for 10 s answers one waiting read of its own record with 503. | The timeout of `waitForComparison` includes the pause. That this caused the one refusal at 1,000 members is unproven. | Count only the time in which the process runs. | `TestReadOutlastsAPauseDuringTheFirstComparison` |
| K364 | A node with a full disk that has missed three epochs stays unready, although retention has freed 24 MB. | Each epoch preallocates 8 MiB of logs, and keeps them after its closing. The test measures those files. | Remove or truncate the logs of a finished epoch. | `TestMissedEpochKeepsNoPreallocatedLog` |
