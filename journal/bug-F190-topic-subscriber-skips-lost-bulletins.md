# F190: the subscriber of a topic silently skips lost bulletins

**Found by** a model-run tester of the F120 fix. After a restore had lost sequences 2 and 3, `subscribe --topic` printed 1 and 4, and never 2 and 3 once a member had supplied them.

**Cause.** The subscriber of a topic cannot see a gap, so its sequences passed the loss. When its cursor became invalid, it resumed with those.

**Fix.** A stream with a topic ends at a loss that its position does not cover, and the reconnection gets 410 `not_stored`. The subscriber then waits for the bulletins, or sets its position after them, as an unfiltered one does.

**Options.** Refusing the sequences once the links return would also end subscribers that began after the loss, and would still hide a loss that lasts.

**Test.** `TestSubscriberOfATopicStopsAtLostBulletinsUntilTheyReturn` in `api`.

**Cost.** After such a loss, the subscribers of all topics must set their position once.
