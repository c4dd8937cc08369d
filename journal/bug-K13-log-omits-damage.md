# K13: a synchronization log silently omits damaged rounds

**Found in** the project's own list of limits. Only the node's log told of the omission, so an auditor could not tell damage from an outage.

**Cause.** The format had no field for it.

**Fix.** Version 2 lists a period around each run of damaged records, under the exporter's signature. The report shows them with a warning. A torn last record counts too,
since a damaged size field looks the same.

**Options.** Refusing the export would withhold the intact rounds for good: no peer has a copy. Marks between the rounds would need one pass only, but then every log would have version 2,
which earlier verifiers do not read. The node therefore reads the segments twice, and writes version 1 where that suffices.

**Tests.** `TestExportSelectsRangeAndStatesDamage` in `internal/timekeeper`, and `TestSyncLogReportStatesDamage` in `internal/report`.

**Cost.** The first byte waits for one read of the selected segments. A deleted segment leaves no trace, and is not listed.
