# F64: a cursor file fails for good

**Found by** an independent model-run check. With `--topic`, a file that had read everything got 410 `not_stored` after its node started from a checkpoint. A file that began with `--cursor` worked at no other node.
A connection that broke inside a 410 ended a subscription.

**Cause.** A position had only the sequences of the records that it had printed, and none if it began with a cursor. A truncated error response became a `Problem` without a code, which counts as permanent.

**Fix.** Progress lines of a topic's stream have `passed`: the sequence and checksum of each sender's last record at an end of the history that the stream has reached. All streams share one such snapshot a second.
For a bare cursor, the node finds the sequences by binary search and returns them in `Quorate-After`. A truncated error response is a connection error.

**Options.** Sequences without checksums would skip bulletins silently after a group has lost and reused them. Searching at each progress line would cost each stream index reads for every sender.

**Tests.** `TestPositionOfATopicAdvancesPastOtherTopics`, `TestCursorIsConvertedToSequences`, `TestSubscriptionSurvivesATruncatedErrorResponse`.

**Cost.** An optional member and a header in the API, and one record read for each sender and second while any topic stream is open. The sequences trail the stream by a few seconds.
A topic's position is also refused if the group has lost only bulletins of other topics that the stream had passed.
