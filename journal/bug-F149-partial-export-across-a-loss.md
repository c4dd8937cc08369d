# F149: `allow_stale` does not give an export across a loss

**Found by** a model-run tester, after F120's fix. With stored bulletins of a sender on both sides of its lost ones, the export got 410, although the manual and the error advised `allow_stale`.

**Cause.** An export has consecutive sequences of each sender. F120's description overlooked that.

**Open.** Only the manual and the error changed: both now advise one export for each side. The refusal stays.

**Options not taken.** A hole changes the evidence format and both verifiers. Exporting one side would silently omit stored bulletins.

**Tests.** `TestExportAcrossALossIsPartialWithAllowStale` in `api` is expected to fail. `TestExportAcrossALossAdvisesOneExportForEachSide` shows that the advice works.

**Cost.** None.
