# F510: a stream that could not read its next record said `live: true`

**Found** by a model-run tester. With a bucket that answered 503 after half a second, every progress line was live and no record came, so no client failed over.

**Cause.** The stream took every error that arrived after the progress interval for the end of that interval, and then counted as readable.

**Fix.** Only the interval's own error ends the wait silently. A stream stays unreadable until a read succeeds. This costs nothing.

**Test.** `TestStreamIsNotLiveAfterASlowReadHasFailed`.
