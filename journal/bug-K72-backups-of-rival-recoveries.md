# K72: backups of two rival recoveries

A group is restored twice from the same backups, and so has two rosters of one epoch. At a third restore, some backups have the first and at most `f` have the second.
The others then wait at `awaiting_backups` for members whose handshakes they refuse. `restore_without` would end that wait, and give up the newer history.

**Not fixed.** A node [leaves its epoch only for rosters that `f+1` members have adopted](recovery.md), since one liar can replay a recovery.
Without that rule, four processes resumed by themselves. The runbook makes `f` more members adopt the later rosters.

**Test.** `TestOneBackupOfALaterRecoveryPrevails` in `acceptance`, which also follows the runbook.
