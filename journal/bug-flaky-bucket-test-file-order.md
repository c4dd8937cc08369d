# `TestRetentionInABucket/empty` fails in some runs

**Found by** a model-run check, with three phases. It failed in 1 of 15 further runs.

**Cause.** The test took the first key for the file of ordinal 0. Two files start in the same second, so their random write IDs ordered them.

**Fix.** The fixture sorts the keys by ordinal, as the tests on a local disk do.
