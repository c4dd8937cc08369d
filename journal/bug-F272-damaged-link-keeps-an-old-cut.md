# F272: a damaged link that no peer supplies keeps an old cut on a full disk

**Found** by a model-run tester, on 4 processes and a full ext4 file system, as a remainder of F235.

**How it showed.** The same links were damaged at all members, and the whole first cut was older than `local_retention`. The 70% of the links before the damage stayed for 70 s,
and the node stayed unready.

**Cause.** The node did not split a cut that was due within a period, since it expected to remove it whole. It did not remove it either, since it could not copy all its links.

**Fix.** On a full disk, a cut whose copy waits for a link that no peer supplies is split regardless of its age. Once all its copied links are old, they need not be a quarter of it.
A store that can write still waits for the repair before it removes that cut.

**Test.** `TestRetentionFreesAFullDiskWithADamagedOldLinkThatNoPeerHas` in `internal/store`.

**Cost.** One more split, which reads the later links of the cut.
