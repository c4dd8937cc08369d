# Open bugs of followers, tokens and tools

This is the state when they were found. Most are fixed since: `git grep -w LABEL journal` finds the fix, and docs/known-issues.md has what remains.

A model-run check found these, and no fix was attempted yet. Each test is marked as expected to fail, and shows the first case of its row. The other cases have no test.

| | How it shows | Cause | Direction | Test |
| --- | --- | --- | --- | --- |
| F486 | A read token that polls the outcome of a desk's next id makes that publish fail with 503. One desk's refused batches wrote 306 MB of audit log in 20 s. | `/v1/outcome` fences the id for any reader. The `submit` line precedes admission, without a limit. | Fence only for a token that may publish the id. Commit the line after admission, or charge it to the name. | `TestReadTokenBlocksNoPublish` |
| F487 | `roster sign --leave` signs a successor with the firm's identity key under another name. `sign` also accepts a retired node key, and `status` omits a first roster's protocol. | `CheckOwnRemoval` compares names, and signatures go by key. `refuseRetiredKeys` runs only in `roster next`. | Apply the rules of `next` in `sign` and `status`, compare keys, and print every signed term. | `TestLeavingFirmSignsNoEntryWithItsIdentityKey` |
| F488 | The node runs a file from an `upgrade_dir` that others can write. It accepts a token file of `follow`, or a renewed TLS key, with mode 644. | The monitor, `validateFollow` and the certificate's loader check no owner or mode. | Check them before each use. | `TestMonitorRunsNoProgramFromADirectoryThatOthersCanWrite` |
| F491 | With a host clock 20 minutes off, moved records get 503 and retention stops, although the node has trusted time. | The S3 library signs with the host clock. | Sign with the time of the store's `Date` header, which also serves a follower. | `TestBucketNeedsNoCorrectHostClock` |
| F492 | Each NTS sample is rejected once a root has expired beside its renewal in `nts_ca_file`. | `verifyCertificates` returns the chain of the first trial time, at which only the old root is valid. | Verify again at the server's time when that leaves the cached period. | `TestExpiredRootBesideItsRenewalRejectsNoChain` |
| F496 | While the audit log cannot be written, each named token's publish gets 503, `/readyz` is 200, and no alert fires. | `audit_log_failed` is a warning that no rule selects. By reading, so are `upstream_failed` and `staged_binary_unusable`. | Add the code to `QuorateWriteFailed`. | `TestAlertRuleSelectsAFailedAuditLog` |
| F497 | The documented download of a day and its neighbors is invalid next to an idle weekend, while the whole archive is valid. | An idle group signs no checkpoint, so the nearest one is days away. | Sign a checkpoint on each idle day, or download up to the nearest ones. | `TestDocumentedDownloadProvesTheDayBeforeIdleDays` |
| F498 | `node --check` accepts a standby with an invalid `time_source` or key. Only the first address of a source's name is tried. A store that answers 403 for a missing key is unusable. `archive init` creates a missing parent with mode 700. A timestamp token with an attribute certificate is rejected. Java rejects a host with an underscore. | Six separate omissions: `config.LoadNode`, `timesource/ntp.go`, `objectstore/bucket.go`, `periodfile.MarkRoot`, `timestamping/token.go` and `Transport.java`. | Check a standby's settings as a member's. Each of the others is a local change. | `TestCheckOfAStandbyFindsAnInvalidTimeSource` |

F498 also covers two faults of the docs: two examples of `cli.md` share `halts.cursor` with different filters, and `quorate status` right after `systemctl start` can find no listener.
