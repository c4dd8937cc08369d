# F493: a token's limit left a `--jsonl` file half published

**Found by** a model-run check. Of 600 lines, about 500 were published before the one with a forbidden topic, and the error named its batch's first line.

**Cause.** The command did not know the token's limits.

**Fix.** `/v1/status` has the token's `publish_topics` and `id_prefix`, and the command checks each line of a file with the node's own functions before it publishes any.

**Cost.** One status request for a file of several lines, and a second read of the file for a limited token. A node of 97a26c95 states only its read topics, and a proxy may refuse the status. The node alone checks the rest then, as before.

**Test.** `TestFileWithAForbiddenTopicPublishesNothing`.
