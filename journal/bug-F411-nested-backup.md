# F411, F412: the runbook's restore loses the backup, or the audit lines

Found by a model-run check, which ran the runbook's commands.

**How it showed.** On a mount point `mv` failed, `cp` put the backup into a subdirectory, and the restored group declared its whole history lost (F411). Elsewhere the commands left the only copy
of the audit lines in a directory that the operator was told to delete (F412).

**Fix.** The commands work inside `data_dir`, stop at the first error, and leave `audit/` and `unretained/` in place. Since operators also use `tar` or `rsync`, a node refuses a marked restore that has a store in a subdirectory,
other than its own and `previous*`.

**Cost.** A marked `data_dir` with an older copy under another name is refused until that is moved.

**Tests.** `TestRestoreCommandsKeepTheLastCopiesAndStopAtAnError` runs the commands of the page. `TestNodeRefusesABackupInASubdirectory`.
