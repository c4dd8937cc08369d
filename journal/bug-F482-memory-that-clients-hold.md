# F482: clients held memory outside every limit

**Found** by a model-run check, except for the roster, which a reading of all responses added. The rule: a buffer that a client can hold has a lease, or is shared.

| Holder | Fix | Peak RSS before and after |
| --- | --- | --- |
| 190 stalled readers of links | A frame above 64 KiB leases its size from 16 MiB. Without capacity the frame is smaller, and a larger single run waits, while a stream gets empty frames. | 523 and 156 MiB |
| 8,000 idle TLS connections | crypto/tls never shrinks its input buffer. A connection leases the largest read that it was asked for from 24 MiB, or gets `Connection: close`. | 318 and 173 MiB |
| 1,500 unread responses with escapes | The request's lease grows by a bound on the escapes, before the publish, when a refusal is still true. | 444 and 177 MiB |
| 32 stalled readers of a roster file of up to 15 MiB | One encoding runs at a time, and equal bodies share their memory. | Not measured |

| Option | Why not |
| --- | --- |
| Frames in the limit of records and proofs | 32 followers that catch up would cause 429 for every large record. |
| Short reads below TLS | A record has up to 16 KiB, so 8,000 buffers still take 130 MiB. |
| Close the longest idle TLS connection | Its client may be sending a publish, whose outcome is then unknown. |

**Cost.** Beyond about 1,400 TLS connections with requests of 20 kB, each further request needs a handshake. A publish reads its bodies once more.

**Tests.** `TestFramesOfStalledFollowersFitTheLimitForLargeResponses`, and `internal/api/held_memory_test.go`.
