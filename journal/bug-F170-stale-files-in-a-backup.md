# F170: stale files in a backup of `archive_dir` hide the correct ones

**Found by** a model-run tester. A group was restored, backed up by the runbook, and restored again. No node served 15 of 120 backed-up bulletins.

**Cause.** "Copy its new files" never deletes, so the backup had the files that the first restore had superseded, beside their replacements. A read took the first file
with its ordinal. The repair of the stale file then superseded every overlapping one, also the correct one.

**Fix.** When it lists its files, and before a repair, the node checks each file that overlaps another, and supersedes those that contradict its rows. A repair keeps the
intact files that overlap the damaged one, and a read tries each file that has its ordinal.

**Option not taken.** Requiring an exact mirror would leave the existing backups unusable, and would let a lost file vanish from the backup.

**Tests.** `TestStaleFilesOfABackupDoNotHideTheCorrectOnes` and `TestRepairKeepsAnIntactFileThatOverlapsTheDamagedOne` in `store`.

**Cost.** Each start, and each attempt of a repair, reads the files that overlap another.
