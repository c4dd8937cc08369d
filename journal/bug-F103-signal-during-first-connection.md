# F103: `subscribe` exits with 1 on a signal during its first connection

**Found by** a model-run tester's reading, and confirmed by the test.

**Cause.** Only the event loop took cancellation for the usual end. **Fix.** The first connection does too.

**Test.** `TestSignalDuringTheFirstConnectionExitsWithZero`. **Cost.** None.
