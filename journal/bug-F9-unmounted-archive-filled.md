# F9: a new store wrote into an unmounted archive_dir

**Found by** an independent model-run check, on unchanged processes.

**How it showed.** After a disk replacement or a roster change, a node created `archive_dir` below the unused mount point, copied its periods there and deleted
the local ones. The mount then hid them.

**Cause.** A store without copied links created all missing directories. Only a store with copied links knew that its directory should exist.

**Fix.** Once any store of the data directory has had a subdirectory, another is created only beside an existing one. Without that knowledge, the node refuses
if the innermost existing directory is empty and not mounted, and is either an ancestor of `archive_dir` or a mount point in `/etc/fstab`.

One case cannot be decided: an empty `data_dir`, and an `archive_dir` that is itself a writable mount point which `/etc/fstab` does not list. Everything that
the node can see equals a first start on a new directory. docs/storage.md says to use a subdirectory there.

**Options.** Never creating `archive_dir`, or requiring another device than that of `data_dir`, breaks documented set-ups. A marker file in `archive_dir` needs
a manual first step. The first version created the directories one by one, and a power loss in between left an empty one that it refused for good (seed 27 of
`TestPowerLossDuringRetentionLosesNothing`). They now appear by one rename.

**Tests.** `TestEmptyStoreDoesNotFillMountPoint`, `TestEmptyStoreDoesNotFillMountPointOfFileSystemTable` and `TestStoreOfNextEpochDoesNotFillMountPoint` in
`internal/store`. `TestEmptyStoreDoesNotFillUnlistedMountPoint` shows the open case, and is expected to fail.

**Cost.** An `archive_dir` whose parent is an ordinary empty directory must be created by hand.
