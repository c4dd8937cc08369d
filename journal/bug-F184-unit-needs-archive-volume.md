# F184: the documented unit did not start while `archive_dir` was not mounted

**Found by** a model-run tester, by reading. systemd.exec(5) of systemd 252 confirms it; systemd itself was not run.

**How it would show.** The docs recommend a subdirectory of the mount point as `archive_dir`, and said to add it to `ReadWritePaths=`. Without the volume that path does not exist,
so systemd fails to set up the namespace, although the node is meant to go on committing.

**Cause.** Only a path with the prefix `-` is ignored if it does not exist.

**Fix.** The docs and the packaged files give `ReadWritePaths=-/mnt/archive/quorate`. By the same page, a volume that the host mounts later appears writable in the unit, so no restart is needed.
The package cannot do it for the operator, since it does not know the path. `data_dir` keeps the plain form, since a node must not start without it.

**Test.** `TestDocumentedUnitStartsWithoutTheArchiveVolume` in `packaging` checks only the text.

**Cost.** An upgrade step. A mistyped path now shows as `archive_unavailable`, not as a failed start.
