# F173: no proven export after a roster change under sources that were ahead

**Found by** a model-run tester, as a side effect of F122. After the runbook's `ignore_archived_time`, every `export --prove-complete` got 503 with the advice to retry, which cannot help until the wrong time has passed.

**Cause.** A checkpoint must not precede the closing that starts its epoch, and that closing has the wrong time.

**Fix.** The error and the runbook name the step that ends the refusal: another roster change, whose closing has the real time. The tester checked that it does.

**Why the refusal stays.** Verifiers reject such a checkpoint, since it could hide bulletins of the earlier epoch, and the closing is signed evidence.

No node can end it alone: a checkpoint that the verifiers accept would need a false `Latest`, and a weaker verifier would accept the checkpoints that hide bulletins.

**Tests.** In `api`: `TestExportNamesTheRemedyForAClosingInTheFuture`, and `TestProvenExportIsServedAfterAClosingInTheFuture`, which is expected to fail.

**Cost.** None.
