# F102: progress lines pause while a position is unconfirmed

**Found by** a model-run tester's reading, and confirmed by the test. A stream whose position is ahead of the node waited up to 5 s for its peers before each progress line.

**Cause.** The check ran in the stream's loop.

**Fix.** `positionCheck` asks in the background. Only a live node waits before its response, for at most 5 s, since it can answer 410 only then. A shorter timeout would never complete in a slow group.

**Test.** `TestProgressLinesContinueWhileAPositionIsUnconfirmed`. **Cost.** One goroutine for each such stream.
