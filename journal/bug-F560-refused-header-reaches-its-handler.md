# F560: a request that got 431 still ran

**Found** by a model-run tester, in the fix of F481. `POST /v1/time/reset` with 120 short fields got 431, and the node reset its time. A publish also reached its handler, and stopped only at its canceled context.

**Cause.** The refusal cleared the limiter and returned an error once. net/http ignores the error of the read that looks for a continuation of a field. Its next read got the rest of the header, which the stream had buffered.

**Fix.** After a refusal, every read of the stream fails. To drop only the buffered rest would leave what TLS has decrypted. This costs nothing.

**Test.** `TestNoReadSucceedsAfterTheRefusalOfAHeader`.
