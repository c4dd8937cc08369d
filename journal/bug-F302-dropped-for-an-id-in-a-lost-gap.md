# F302: `dropped` for an acknowledged bulletin in a lost gap

**Found by** a model-run tester. After a restore that kept both sides of a gap, `/v1/outcome` with a recent `from_time` answered `dropped` for a bulletin in the gap.
The API promises 410 `not_stored` for an outcome that may select a lost bulletin. That a lost id counts as new concerns only publishes.

**Cause.** The handler knew only the losses of closed epochs. `FindSkippedRecord` had the same result for an absent id and after a declared loss.

**Fix.** After a declared loss it returns `LostGapError`, with the upper bound of the skipped intervals. The answer is 410 unless `from_time` is later.

**Tests.** `TestOutcomeIsNotDroppedIfALostGapMayHaveTheID` in `internal/api` fails without the fix. `TestIDInALostGapIsNotReportedAsAbsent` in `internal/node` checks the error.

**Cost.** An id that was never published gets that 410 too, unless `from_time` is after the bound, which the answer names.
