# F877: a restore ignores a nested archive that it cannot read

**Found by** a model-run tester of [F822's fix](bug-F822-nested-archive-is-ignored.md), on four real nodes.

**How it showed.** The only archive was copied into a subdirectory of `archive_dir`, and belonged to another user, as after `cp -r` by root. Its mode is 700.
The group declared all 8 bulletins lost without a wait. So it did when `epoch-1-ID` was copied onto an existing directory of that name, which nests it.

**Cause.** The search took a failed listing for an empty one, and omitted every name that starts with `epoch-`.

**Fix.** A subdirectory that cannot be listed causes a wait, except `lost+found` and the names of snapshots. The search also looks one level into the directories of the epoch. Both runs then lost none.

**Cost.** A restore of the group also waits for an unrelated private directory in `archive_dir`. The status names the empty file that ends that.
An unreadable regular file, a dangling link and a loop of links cause no wait.

**Tests.** `TestImportWaitsForAnUnreadableSubdirectoryUntilItsTombstone` and `TestImportWaitsForAnArchiveInASubdirectory`.
