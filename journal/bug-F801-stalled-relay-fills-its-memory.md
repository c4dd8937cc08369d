# F801: a relay with a stalled disk kept all deliveries in memory

**Found by** a tester, in one of the runs that checked the memory after [F800](bug-F800-stalled-disk-blocks-time-messages.md)'s fix. It occurred without that fix too.

**How it showed.** The relay's file system was frozen while the other 6 members published 9 MB/s. Its RSS was 361 to 371 MiB after 30 s in three runs of three, and grew by about the published bytes.
A stalled member of 4 that was not the relay stayed at 170 MiB. Among 4 members on a busy host the relay was often replaced by chance, since it needed all other votes.

**Cause.** The limit of 32 MiB for unsynced writes applies to the peers' blocks, certificates and supplies. A relay locks and delivers by its own certificates, for which the other voters suffice.
Its cycles stayed short, so nobody complained.

**Fix.** A member sends no block while it has over 64 MiB of unsynced writes. The group then replaces it as it does any stalled relay. The same three runs stayed at 170 MiB, and no publish failed.

| Option | Why not |
| --- | --- |
| The limit of the peers' input | Faulty members could reach it with their locks, and pause an honest relay for a sync. |
| Drop the submissions in the node | The relay would go on with its queue, and the simulator would not have the rule. |

**Test.** `TestRelayWithStalledDiskIsReplacedWithinItsMemoryLimit` in `sim` failed before.

**Cost.** One change of relay. The stalled member can win a later draw, which costs another.
