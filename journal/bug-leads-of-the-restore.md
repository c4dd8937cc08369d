# Five leads of the restore

A model-run check found these by reading, and saw the last on real processes. Tests confirmed four. None changes a format or a message.

| Lead | Cause | Fix | Test |
| --- | --- | --- | --- |
| A later start replaces `unretained/*.jsonl` by a shorter chain. | The name had only the last digest. | It has the first sequence too. Overlapping chains then repeat bulletins. | `TestShorterChainKeepsTheFileOfALongerOne` |
| A damaged `ROSTERS` is never written again. | The node checked only that it exists. | The node verifies it at the start and about once a minute. | `TestDamagedRostersAreWrittenAgain` |
| A later epoch whose files are all damaged goes unnoticed. | Refuted: `readLaterEpoch` then reads `ROSTERS`. | None | The same |
| F525's check skips a closed epoch until a restart. | Only `EndCatchUp` ran it. | `SetFinished` runs it too. | `TestStoreThatHasAdoptedOwnFilesIsReadInOrder/closed` |
| During F547's wait, the status says "Wait". | Only the log had the holders. | `epoch_closing` names them and both settings. | `TestRestoredGroupKeepsTheOnlyBackupOfAnEpochWithRetiredKeys` |

**Left to K319.** If `ROSTERS` and the first bytes of every file of an epoch are damaged at the restore, nothing proves that roster change, and the restore undoes it with its usual warning.
A wait would keep no bulletin that the archive proves, and a restore gives up all other bytes that it has read and found wrong. An intact copy that arrives while the nodes wait is used (F584).
