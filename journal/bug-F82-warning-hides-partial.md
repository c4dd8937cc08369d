# F82: one warning hides "may be partial"

**Found by** a model-run tester of the clients, with a stale export of one sender.

**Cause.** The report had one warning, and omissions came first.

**Fix.** Text and CSV print each warning on a line. JSON joins them in `warning`.

**Test.** `TestOmissionsHideNoOtherWarning` in `internal/report`.

**Cost.** None.
