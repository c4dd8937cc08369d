# F32: the cutoff report states the last epoch's bound for all

**Found by** an independent model-run check, with block lifetimes of 5 s and then 300 ms. The verdicts were right, and their definition was not.

**Cause.** The text took the lifetime from the last roster.

**Fix.** BEFORE states the greatest lifetime of the epochs that have a bulletin in the file, and LATE RELEASE the least, so each sentence holds for every bulletin that it counts.
If they differ, the report says that each bulletin's own epoch decides.

**Test.** `TestCutoffTermsHoldForEveryEpoch` in `internal/report`.

**Cost.** None.
