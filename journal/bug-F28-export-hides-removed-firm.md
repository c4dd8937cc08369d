# F28: an export hides a removed firm

**Found by** an independent model-run check. One member signed the part of epoch 2 as a file of one epoch. Under the signed successor, which has no closing, it passed `--require-complete`.

**Cause.** Only a closing has a former member's last sequence. The verifiers took a missing closing for "no bulletins".

**Fix.** An export without rosters is invalid unless the verifier has every earlier closing. A node's export of a later epoch always carries them, so no honest file changes its verdict.

**Option.** Reporting the file as valid without completeness would add a third state for a file that only a liar writes.

**Test.** `TestExportWithoutRostersNeedsTheEarlierClosings` in `evidence` runs both verifiers.

**Cost.** None.
