# F173: no proven export after a roster change under sources that were ahead

**Found by** a model-run tester, as a side effect of F122. After the runbook's `ignore_archived_time`, every `export --prove-complete` got 503 with the advice to retry, which cannot help until the wrong time has passed.

**Cause.** A checkpoint must not precede the closing that starts its epoch, and that closing has the wrong time.

**First attempt.** The error named a remedy, another roster change. The refusal was thought unavoidable, because a checkpoint that the verifiers accept "would need a false `Latest`".
That was wrong: `Latest` is only an upper bound of the deliveries, so a later one is true, and members sign it. The end of a period is `Earliest`.

**Fix.** A checkpoint that an export demands lasts at least until the epoch's start. If that makes it wide, the collector neither stores, announces nor offers it. The checkpoint of each minute stays
narrow, so that empty nodes can start from it. No signing rule, format or verifier changes.

**Option not taken.** Verifiers could accept an end before the epoch's start. Leaked keys could then backdate the deliveries of earlier epochs ([F122](bug-F122-checkpoint-before-its-epoch.md)).

**Tests.** `TestCollectedCheckpointIsValidAfterAClosingInTheFuture` in `node` fails without the fix. `TestProvenExportIsServedAfterAClosingInTheFuture` in `api` verifies an export with such a checkpoint.
The tester's script was not run again.

**Cost.** No period can start in such an epoch until its start has passed, so a proven export has all its bulletins. Another roster change ends that for later periods.
