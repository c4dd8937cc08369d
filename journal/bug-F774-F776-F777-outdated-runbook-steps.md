# F774, F776, F777: steps of the runbook that no longer ended a wait

**Found by** a model-run check of the fixes of K319 and F582, on real nodes.

| Label | How it showed | Cause | The step now |
| --- | --- | --- | --- |
| F774 | The documented undoing of an upgrade ended at `upgrade_required`, if a signed change had followed it. A restore without three added members of seven stayed at `no_quorum`. | `adopted/` keeps the change, and no step named it. | "Undo a change" moves the copies away. Both groups then recovered. |
| F776 | A restore still waited 60 s after the upload of `lost_FIRST-END.export` beside an object that fails. | The earlier step overwrote the object. The new name leaves it, a write-once bucket cannot delete it, and a failed read is unknown. | Upload its tombstone too. The group then recovered. |
| F777 | A node with a read-only key directory did not write a lost `adopted/` again, as the page said. | The unit may write only that directory, and only root can create it. | Create it, and restart. A move gives it to `quorate` too. |

The nodes are unchanged. Keeping a signed change is the purpose of the copies, so undoing one is the operators' decision.

**Tests.** `TestRunningReadersCrossARestoreThatUndoesTheAdditionOfAMember` removes the copies in that way.

## Review of the changed tests

Their checks are as before. Two of them had covered an empty file under its own name, and now overwrite bytes instead.
`TestRestoredGroupUsesTheReplacementOfADamagedNewestFile` has the empty file again, also in a later epoch. `TestRestoreAwaitsNoEmptyFileWhoseLinksAreDeclaredLost` has the one that the fourth release's step leaves.
