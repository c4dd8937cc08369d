# F58: one bad sector prevents a start

**Found by** an independent model-run check, with a file that fails the reads of one sector: in a spare copy of the manifest, or in an unused block of the log. Every start exited.

**Cause.** Recovery took a checksum mismatch for damage, but a read error for a reason to stop. The snapshots and offload files shared that path.

**Fix.** Those files are read through `salvagingReader`, which turns a block with a medium error into zeros. The existing handling of damage applies, and the sector is counted and logged.
If no copy of the manifest is valid and one was unreadable, the node refuses to start: a disk that fails as a whole must not be taken for an empty one. The seal and the checkpoints already tolerated read errors.

**Tests.** `TestUnreadableSectorDoesNotPreventAStart`, `TestUnreadableDiskIsNotTakenForAnEmptyOne`. The first one's bad block was at first in the middle of the log, whose layout is random, so it often missed.

**Cost.** A transient error at a start drops a log frame as a lasting one does. The node fetches its deliveries again and rejoins.
