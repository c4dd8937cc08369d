# K170: an acknowledged publish can lack its audit line

The signer queues the line in memory, and a goroutine writes it. Nothing orders that write before the 201.
With a working disk the write wins: after 24 kills under load, each of 8,230 acknowledged bulletins had its line.
If the write fails or stalls, a kill loses the queue. A power loss also loses the unsynced second.

Not tried: waiting for the line before the response is not enough, since a bulletin is delivered even if its client has left.
The token's name would have to be in the store's write of the signed batch, and the log be completed from there at a start.
