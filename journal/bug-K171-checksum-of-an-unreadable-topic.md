# K171: a stream confirmed the checksum of an unreadable topic

A token with read topics got no checksums, but the node compared those that it sent: the right one got 200, a wrong one 410.
A publish with the id of an unreadable record did the same, with 200 and 409, if the token could publish to that topic.

**Rule: the node compares nothing of such a token with a record outside its topics.**

For a stream, no checksum matches such a record, in the header or in a cursor's pending comparisons. A subscriber has checksums only of records
that it has received, so an unreadable record at that sequence is another record, and 410 `position_invalid` is the right answer.

- Skipping the comparison misses a rollback that has put an unreadable record at the subscriber's sequence.
- 403 reports that rollback as a problem of the token.
- The cost: after a token's topics are narrowed, its stored checksum can be refused. The message says to resume without it.

For a publish, the topic must be readable. An unreadable record then has another topic than the request, so the answer is always 409.

- An id prefix is not enough, since a token without one can use the same ids.
- 409 for every known id of an unreadable topic reports a conflict to the retry of a delivered bulletin.
- The cost: no token publishes to a topic that it cannot read. Such a token could not ask for its outcomes either.

That an id is in use remains visible, since all tokens of a member share one set of ids.
