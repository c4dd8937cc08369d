# F530: a failed checkpoint refuses confirmed records for seconds

**Found by** the combined scenario, seed 218 with 4 nodes, at the commit that added the liars. Later commits draw other events for that seed.

**How it showed.** Three of four nodes had a failed sync. One of them answered 503 `storage_unavailable` for 8 reads of records that it had confirmed, although a node should serve reads after a failed write. Nothing was lost.

**Cause.** A failed sync can lose its pages. The archive's buffer is already free then, so only the log has the last links. The node replays the log when its next commit or disk probe fails, which without a quorum took 2.8 s.

| Option, not built | Drawback |
| --- | --- |
| Recover as soon as a background write fails | It shortens the window, and does not close it. |
| Keep flushed bytes in memory until their sync | It costs up to a log file of memory for each open store, on the busiest path. |

**Fix.** After a failed sync or writeback of the archive, the next read replays the log into a second archive in memory, which writes nothing. Reads use it while it has the same link count and history as the failed one,
until the recovery closes both. A store without a failure pays two atomic loads for each read. A full disk keeps its own handling.

**Limit.** A kernel that drops a page before any sync has reported the error still causes a 503 for it, as any damage does.

**Test.** `TestStoreServesItsRecordsAfterAFailedCheckpoint`.
