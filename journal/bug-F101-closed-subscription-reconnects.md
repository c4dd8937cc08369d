# F101: `ReadEvent` reconnects after `Close`

**Found by** a model-run tester's reading, and confirmed by the test. The new connection stayed open until the context ended.

**Cause.** `Close` was also the internal step before a reconnection. **Fix.** They are separate, and `ReadEvent` then returns `net.ErrClosed`.

**Test.** `TestClosedSubscriptionDoesNotReconnect`. **Cost.** None.
