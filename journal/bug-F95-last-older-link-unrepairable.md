# F95: the last link of an older store could not be repaired

**Found by** an independent model-run test, on unchanged processes.

**How it showed.** A node had fetched its last skipped link of one sender from the only member with a certificate on it. That member replaced its disk, and the node then lost its copy. The record and
every full export got 503 for good, although all peers served it. With retention, the whole period file stayed unwritten.

**Cause.** A repair skipped a store's head without a certificate, since a successor would follow. An older store never gets one. The archiver stopped at the same head.

**Fix.** An older store accepts such a head, since every read of its links continues above the base. The archiver takes the links up to the next certificate from there too.
Appending those links to the older store, as a complete fetch does, is possible only once it has all others.

**Test.** `TestLastOlderLinkIsRestoredFromACopyWithoutACertificate` in `internal/store`, with a local and a moved link.

**Cost.** None.
