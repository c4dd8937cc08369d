# F321: a damaged row keeps the earlier links of its review batch on a full disk

**Found** by reading the fix of [F296](bug-F296-damaged-unreviewed-row-keeps-a-disk-full.md), and shown by a model-run check on unchanged processes.

**How it showed.** A node of the second release, whose links are all unreviewed, was upgraded on a full disk, with the last 512 bytes of its rows zeroed. It had 30 MB of bulletins, and periods of 10 s.
In 2 of 2 runs it was still read-only after 30 s, with at most 160 KiB free. With the fix, 24 and 25 MiB were free after 4 s. Without the damage, or with periods of 1 s, it needed no fix.

**Cause.** A review reads up to 2 MiB of links at once, and failed as a whole at a damaged row. The period of the batch's first link was then never copied, however large it was. The rebuild of the row needs space.

**Fix.** Without a writer, `reviewLinks` repeats such a batch without the damaged row and the link before it, whose run may include that row. The size limit can end a batch at any link, so the shorter one is an ordinary batch.

**Test.** Both cases of `TestRetentionRemovesTheUnreviewedPeriodsBeforeADamagedRow` in `internal/store` fail without the fix.

**Cost.** One more read of that batch. The link before the damaged row stays unreviewed, so its period stays too. That is a part of F274.
