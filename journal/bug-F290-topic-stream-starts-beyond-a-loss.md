# F290: a topic stream starts beyond lost bulletins that its sequences precede

**Found by** a model-run tester of F266's fix, in two runs of two.

**How it showed.** A group lost sequences 2 and 3 of a sender. `subscribe --topic halt` started at an unfiltered stream's cursor in the next epoch, whose sequence was 1.
The sender published 4 with another topic, and a progress line named it as passed. When 2 and 3 returned, the client resumed after 4, without an error.

**Cause.** A topic stream checked only its own epoch for lost bulletins. [F245](bug-F245-cursor-sequences-hide-lost-bulletins.md) assumed that a subscriber who passes a later record has seen the gap, which is false with a topic.

**Fix.** A topic stream whose sequences precede a loss in an earlier epoch gets 410 `not_stored`, as the same sequences do without a cursor. Omitting the sender from `passed` would not suffice: a matching record raises the sequence too.

**Test.** `TestTopicStreamRefusesACursorWhoseSequencesPrecedeLostBulletins` in `internal/api`.

**Cost.** Such a subscriber no longer waits for the return. It must add `after` to skip the loss, or start again by sequences after the return.
