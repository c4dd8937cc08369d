# K72: backups of two rival recoveries

A group is restored twice from the same backups, and so has two rosters of one epoch. At a third restore, some backups have the first and at most `f` have the second.
The others then wait at `awaiting_backups` for members whose handshakes they refuse. `restore_without` would end that wait, and give up the newer history.

**Not fixed.** A node [leaves its epoch only for rosters that `f+1` members have adopted](recovery.md), since one liar can replay a recovery.
Without that rule, four processes resumed by themselves. The runbook makes `f` more members adopt the later rosters.

A member whose key is newer than the rolled-back backup does not count towards `f+1`, since that node does not know the key.
Seed 88116 of `combined.toml` ends so: of three restored members, one has the first recovery, one the second, and one a new key.
Not built: counting the node's own `roster_file` in place of `f` members. It helps only firms that have updated that file, and lets one liar move a single node to the later recovery.

**What operators see.** `awaiting_backups` names the member with the later recovery and the runbook's step. It used to recommend `restore_without`, which gives that history up.

**Test.** `TestOneBackupOfALaterRecoveryPrevails` in `acceptance`, which also follows the runbook.
