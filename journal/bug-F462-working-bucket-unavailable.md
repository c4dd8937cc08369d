# F462, F491: a working bucket is unavailable

Model-run testers found these on real processes.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| Many pages of a listing, or ten reads that share 25 Mbit/s | 5 s covered the whole operation. | The 5 s count from the last byte of a successful response. 90 s bound the whole. | `TestListingOfManyPagesDoesNotTimeOut`, `TestSlowReadDoesNotTimeOut` |
| One dead HTTP/2 connection, for 16 minutes | A timeout ends a stream, and not its connection. | HTTP/1 only. A timeout also closes the idle connections. | `TestRequestAfterATimeoutUsesNoDeadConnection`, which fails with either part undone |
| F491: a host clock 20 minutes off | minio-go signs with `time.Now`, and has no setting for that. | After a 403 whose `Date` is over a minute from the signature's, the transport signs again with the AWS SDK's signer at the store's time. | `TestBucketNeedsNoCorrectHostClock`, and `TestBucket` with SeaweedFS as the verifier |
| 403 for a missing key (F498) | Only `NoSuchKey` led to the listing that proves absence. | `AccessDenied` leads there too. | `TestBucket` |

Trusted time was not used for signatures, since `archive init` and followers have none. The store's certificate is still checked by the host's clock: the only other time at that point comes from the unauthenticated server.

**Marked test.** `TestHTTPSBucketNeedsNoCorrectHostClock` shows what remains of F491, with a host clock on either side of the validity of the certificate.
