# F192: an interrupted first start erases the sign of a restore

**Found by** a model-run tester of the F109 fix. Three members restored unmarked copies, and each first start was killed at its first write. The second starts counted as intact, and the group forked.

**Cause.** The node kept the result of the file times in memory while it opened the stores, whose writes changed those times.

**Fix.** The first write is now the creation of the empty file `ORIGIN.restored`, which counts as that result until the rejoin has ended.

**Options.** Replacing `ORIGIN` first changes the times by its temporary file, and whether the directory is new is known only once the stores are open.

**Test.** `TestDetectedRestoreOutlastsAnInterruptedStartUntilTheRejoin` in `origin`.

**Cost.** One file and one sync at such a start.
