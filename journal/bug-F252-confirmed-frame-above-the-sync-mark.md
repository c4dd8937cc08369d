# F252: a node that restarts on a full disk refuses bulletins that it had confirmed

**Found by** `scenarios/full-disk.toml` at 61 nodes: 76 reads got 503 `catching_up` for records that the same node had streamed.

**Cause.** The [fix of K7](bug-K7-last-log-frame.md) withholds a last log frame above the sync mark while the store cannot write. The commit confirmed its frame first, then wrote the mark, and ignored a failure.
On 5 of the 20 nodes, that write was the first to find the disk full. A process that was killed between the two steps left the same state.

**Fix.** The mark is written before the confirmation, and a failure fails the commit, as a failed sync does.

**Limit.** A power loss can still undo the mark. If the node then cannot write either, it refuses that one frame until it can.

**Test.** `TestConfirmedFrameIsServedAfterARestartOnAFullDisk`.

**Cost.** Votes now wait for one buffered write of 16 bytes.
