# F9: a new store wrote into an unmounted archive_dir

**Found by** an independent model-run check, on unchanged processes.

**How it showed.** After a disk replacement or a roster change, a node created `archive_dir` below the unused mount point, copied its periods there and deleted
the local ones. The mount then hid them.

**Cause.** A store without copied links created all missing directories. Only a store with copied links knew that its directory should exist.

**Fix.** Once any store of the data directory has had a subdirectory, another is created only beside an existing one. Without that knowledge, the node refuses
if the innermost existing directory is empty and not mounted, and is either an ancestor of `archive_dir` or a mount point in `/etc/fstab`. A second look added the mount units of `/etc/systemd/system`.

**What no fix can reach.** Take an empty `data_dir`, and an `archive_dir` that is an empty, writable directory which no table lists. In one run an operator has just created it for a first start, and the node must
write there. In the other a script will mount a file system on it tomorrow, and the node must not. Up to that mount, every system call returns the same in both runs, and the mount can come after any delay.
So a node that ever writes in the first run writes in the second. Only the operator knows the difference, and can state it by naming a subdirectory of the mount point, as docs/storage.md says.
The files are then hidden and not lost: the node reports its subdirectory as missing, and removes nothing more.

**Options.** Never creating `archive_dir`, or requiring another device than that of `data_dir`, breaks documented set-ups. A marker file in `archive_dir` needs
a manual first step. The first version created the directories one by one, and a power loss in between left an empty one that it refused for good (seed 27 of
`TestPowerLossDuringRetentionLosesNothing`). They now appear by one rename.

A third look found no fix either, and changed no code. Writing, but removing local links only if `archive_dir` is on another device, misses
a `data_dir` on its own disk, whose unused mount point is on the root device. It also stops retention within one file system. Keeping the
hidden directory open, to move its files after the mount, ends at the next restart. The peers cannot know this host's mounts.

**Tests.** `TestEmptyStoreDoesNotFillMountPoint`, `TestEmptyStoreDoesNotFillMountPointOfFileSystemTable`, `TestEmptyStoreDoesNotFillMountPointOfAMountUnit` and `TestStoreOfNextEpochDoesNotFillMountPoint` in
`internal/store`. `TestEmptyStoreDoesNotFillUnlistedMountPoint` shows the open case, and is expected to fail.

**Cost.** An `archive_dir` whose parent is an ordinary empty directory must be created by hand.
