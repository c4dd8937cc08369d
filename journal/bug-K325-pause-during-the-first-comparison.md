# K325: a pause during the first comparison refused a read

**Found** as one 503 in 100,772 reads at 1,000 members, and then shown by a model-run check with a pause of 10 s. That a pause caused the first one is unproven.

**Cause.** The timeout of `waitForComparison` included the pause, and ended before the comparison could.

**Fix.** The wait counts 1,000 polls of 10 ms, so a pause uses one. On a starved host it lasts longer than 10 s.

**Test.** `TestReadOutlastsAPauseDuringTheFirstComparison`.
