# F800: a node with a stalled disk lost its time under load

**Found by** a tester, reading the wait for unsynced bytes after [F757](bug-F757-stalled-disk-takes-publishes.md).

**How it showed.** One node's file system was frozen while the others published 3 MB/s. After 7 to 23 s it answered `/v1/time` with 503 until the disk returned,
in both runs with 4 members and one of two with 10. With 30 kB/s it served time for all 40 s. The runbook says that such a node serves time.

**Cause.** Above 32 MiB of unsynced writes, a block, certificate or supply waited for the disk on its connection's goroutine. That peer's time messages waited behind it.
Fetches and changes of relay blocked one connection after another, until no round had `n-f` readings.

**Fix.** The wait ends once the disk counts as stalled, after two block lifetimes, and the message is dropped. The node fetches those links when its disk returns. A slow disk still pauses the peer.

| Option | Why not |
| --- | --- |
| Drop at once | A catch-up on a slow disk would fetch the same links repeatedly. |
| Wait in the peer's backlog | A full backlog pauses the connection of the relay too. |

**Test.** `TestMemberWithStalledDiskServesTimeAtItsLimitOfUnsyncedBytes` in `node` failed before. Real groups of 4 and 10 then served time through stalls of 100 and 70 s, with at most 162 MiB.

**Cost.** The stalled node goes on receiving blocks and supplies, about as many bytes as the group publishes.

**What remains.** If 32 MiB arrive within the first two block lifetimes of a stall, time can lapse until those end. A node cannot follow a change of the roster while its disk is stalled.
