# F155: a bind mount of archive_dir onto itself hid that its volume was not mounted

**Found by** a model-run tester of the storage fixes. The fix of F142 caused it.

**How it showed.** With the bind mount that systemd makes for `ReadWritePaths=`, a new store moved its links into an unused mount point of `/etc/fstab`.
After the mount, their bulletins got 503.

**Cause.** Any line of `/proc/self/mounts` for a path counted as its volume.

**Fix.** The node reads `/proc/self/mountinfo`. A mount counts only if its device or its root differs from the directory that it covers.
Going back to comparing devices alone would refuse real bind mounts within one device.

**Tests.** `TestBindMountOntoItselfDoesNotHideAnUnusedMountPoint` in `internal/store`. The simulated mount tables of the other tests there now have the format of `mountinfo`.
The tester's script makes the bind mount by hand: systemd itself was not run.

**Cost.** An entry of `/etc/fstab` that binds a directory onto itself counts as not mounted, so each subdirectory below it must be created by hand.
