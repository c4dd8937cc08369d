# F149: `allow_stale` does not give an export across a loss

**Closed** by [declared gaps](declared-gaps.md), which replace the mechanisms below.

**Found by** a model-run tester, after F120's fix. With stored bulletins of a sender on both sides of its lost ones, the export got 410, although the manual and the error advised `allow_stale`.

**Cause.** An export has consecutive sequences of each sender. F120's description overlooked that.

**Open.** Only the manual and the error changed: both now advise one export for each side. The refusal stays.

**Attempt.** Ending each epoch's range at the stored head gives a file, and the verifier refuses it: `part of epoch 2: node-0 continues with sequence 3, expected 2`. That was undone.

**Why no fix exists.** A valid export promises one range without a gap for each sender, so that the exporter cannot omit a bulletin inside it. A loss has no proof: the closing shows that the bulletins existed,
and nothing shows that no member has them. A verifier that accepted this hole would accept the same file from a faulty exporter that hides an epoch's end.
Exporting one side would omit stored bulletins that the request selects. The refusal is the only true answer, and two exports end it.

**Tests.** `TestExportAcrossALossIsPartialWithAllowStale` in `api` is expected to fail. `TestExportAcrossALossAdvisesOneExportForEachSide` shows that the advice works.

**Cost.** None.
