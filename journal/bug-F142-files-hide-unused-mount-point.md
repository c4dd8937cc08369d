# F142: any file in an unused mount point defeated the check of F9

**Found by** a model-run tester of the storage fixes, by reading.

**How it showed.** With a file or a leftover directory in an unmounted mount point of `/etc/fstab`, a new store moved its links there.

**Cause.** The node consulted `/etc/fstab` only for an empty directory, and only for the innermost one that existed.

**Fix.** It first checks each ancestor up to the file system that has the path. `/proc/self/mountinfo` tells it about bind mounts of the same device.

**Tests.** `TestFilesInAMountPointDoNotHideThatItIsUnused` in `internal/store`. `TestEmptyStoreDoesNotFillMountPointOfFileSystemTable` now also lists its
simulated mount in the kernel's table.

**Cost.** Below a mount point that `/etc/fstab` lists and that is never mounted, each subdirectory must be created by hand.
