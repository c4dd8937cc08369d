# K170: an acknowledged publish could lack its audit line

**Cause.** The signer queued the line in memory, and a goroutine wrote it. Nothing ordered that write before the 201.
With a working disk the write won: after 24 kills under load, each of 8,230 acknowledged bulletins had its line.
If the write failed or stalled, a kill lost the queue. A power loss also lost the unsynced second.

**Fix.** A named token's request enters the publish queue only after a group commit of its `submit` line, and otherwise gets 503.
The line has ids, topics and body digests, since no sequence exists yet. Tokens without a name get no added sync.

**Rejected.** Waiting for the `publish` line before the response is not enough, since a bulletin is delivered even if its client has left.
The token's name in the store's write of the signed batch would save the sync, but changes the store's format.
