# F296: a damaged row of an unreviewed link keeps all older periods on a full disk

**Found** by a model-run tester, as a further case of F274.

**How it showed.** A node stopped while its newest links awaited their review, and the last 512 bytes of its rows were zeroed or cut off. With retention on a full disk it then wrote
no archive file in 40 s, and stayed read-only. With the fix, 24 MiB were free after 4 s in both cases.

**Cause.** A period is copied once it ends before the stamp of the first unreviewed link. Without that link's row no period counted as ended, and the rebuild of the row needs space.

**Fix.** `findUnreviewedTime` then reads the rows of the next period. If a reviewed link of a later period follows them, the file has only reviewed links, and is written.

**Test.** `TestRetentionRemovesThePeriodsBeforeADamagedUnreviewedRow` in `internal/store` fails without the fix.

**Cost.** While that row is unreadable, one more read of a period's rows for each attempt to copy a file.
