# K364: the logs of closed epochs filled a small disk

**Found** as a lead, and shown by a model-run check: after three missed epochs, a node stayed unready although retention had freed 24 MB.

**Cause.** Each store preallocates 8 MiB of logs, which grow to 32 MiB with load and with restarts, and a closed epoch kept them.

**Fix.** A finished store makes holes of its spare log, and of the current one beyond its last frame. A log without any frame counts as lost, so after a restart it first commits an empty one.
The frames of an epoch's last generation stay until that restart. `used_bytes` counts the allocated size of the logs. The node above now becomes ready.

| Option | Why not |
| --- | --- |
| Delete the files | A missing log counts as a loss of commits, in earlier releases too. |
| Truncate them | Each restart would preallocate 8 MiB for every closed epoch again. |

**Limit.** A file system without holes keeps the logs, and a copy that is not sparse has their full size.

**Tests.** `TestStoreFreesTheUnusedBlocksOfItsLog`. `TestMissedEpochKeepsNoPreallocatedLog` now uses real files and counts their blocks, since a file in memory has no holes.
