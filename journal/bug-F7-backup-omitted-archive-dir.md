# F7: the documented backup lost the moved bulletins

**Found by** an independent model-run check, on unchanged processes.

**How it showed.** With retention, all members restored `data_dir` alone, as the runbook said. Every moved bulletin was gone, and the group was ready with a
margin of 1.

**Cause.** The runbook omitted `archive_dir`, and the margin ignored it ([F5](bug-F5-margin-ignored-lost-history.md)).

**Fix.** The runbook backs up `archive_dir` after `data_dir`, so that it has every link which that backup has removed. A node without its files counts against
the margin from its start, and names the directory. Once no peer has supplied anything for a minute, it reports `history_unavailable`.

**Options.** Nothing can restore records that no backup has. Refusing to be ready would stop new bulletins for good.

**Tests.** `TestStoreLacksLinksUntilItsFilesAreRestored` in `internal/store`, and `TestHistoryIsUnavailableOnlyAfterRequestsInVain` in `internal/node`.

**Cost.** Larger backups.
