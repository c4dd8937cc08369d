# F756: a stalled disk blocked every user of the scratch files

**Found by** a tester, from the stated cost of [K25's fix](bug-K25-common-budgets.md#locks-fixed).

**How it showed.** One faulty member of 4 sent a closing's reply with locks before the victim's file system was frozen, and another after it. `/v1/time` and `/v1/status` then hung until the disk returned.
The same run passed without the replies, and with release 97a26c95.

**Cause.** The second reply blocked in a write under the pool's mutex. The next message with a stub then waited for that mutex, on the goroutine that had given the engine its input.
The engine's own offloading, and the transport's [incoming](bug-F132-busy-receive-budget.md) and [outgoing](bug-F675-unread-replies-stay-in-memory.md) files, could block in the same way.

**Fix.** All scratch files use `disk.TimeoutFS`. A creation or a write fails after 1 s, later ones fail at once until it returns, and a close waits for nothing. Each caller already handled a failed write.

A replay and a closing's prepared links wait for the end of the stall instead. With the timeout alone they kept all further input in memory.

**Options.** A timeout for reads would fail the writer, or a start, on a disk that is only slow.

**Tests.** `TestStalledDiskBlocksNoUserOfAScratchFile` and `TestReplayKeepsItsMemoryLimitDuringAStall` in `store`.

**Cost.** Each write takes a goroutine, and that of a message a copy too. During a stall, locks stay in memory as on a full disk.

**What remains.** A read of pages that have left the page cache still waits for a stalled device. So does the archive's flush within a commit of over 4 MiB of offloaded links, and reads wait for that commit.
