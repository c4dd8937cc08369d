# F117: `quorate dev --dir` never becomes ready if the host clock is behind the last stamp

**Found by** a model-run tester of the fix of F22, which caused it. The last stamp was 6 s ahead of the host clock.

**Cause.** The time of `dev` follows the raw counter, and each start set it back to the host clock. Nodes rightly refuse a source that has stepped back.

**Fix.** `dev` reads each node's time floor before it starts them, and begins at the latest if that is after the host clock.

**Options.** `ignore_archived_time` would let stamps go backward. A file with the last served time is stale after a kill, and absent after a run on other sources.

**Test.** `TestDevResumesAfterStampAheadOfHostClock` in `cmd/quorate`.

**Cost.** `dev` opens each existing data directory once more.
