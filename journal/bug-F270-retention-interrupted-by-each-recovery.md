# F270: retention does not free a full disk on which each recovery succeeds

**Found** by a model-run tester, on 4 processes and a full ext4 file system.

**How it showed.** A node with 50 to 80 MiB of links restarted on a full disk with `archive_dir` and `local_retention`, while a peer published. It freed nothing in 100 s,
answered publishes with 503, and reported `archive_unavailable` for a healthy directory: "the store has recovered meanwhile".

**Cause.** Each recovery succeeded within the existing files, and its writer failed soon after. A pass of retention worked without a writer only if the writer had failed at the
start of the pass. Otherwise the next recovery aborted it, and the next pass checked all files of the cut again.
There were two more cases. If only the write of `ORIGIN` failed, no writer did, and the recoveries still aborted each pass. And an aborted search for the offset of a split counted as tried.

**Fix.** If the writer of a pass has failed on a full disk, the pass continues without a writer. It fails the writer of a later recovery with the same error, so that at least
one step, such as the removal of a cut, completes before the next recovery. The error of the aborted part is not reported as one of `archive_dir`.
The node passes a full disk's failure of `ORIGIN` to the store, and a failed search is repeated.

**Tests.** `TestRetentionFreesAFullDiskIfARecoveryInterruptsEachPass` and `TestInterruptedSearchForASplitIsRepeated` in `internal/store`, and
`TestRetentionFreesADiskThatIsFullOnlyForTheOriginFile` in `internal/node`.

**Cost.** If space is freed during such a pass, the node still stops writing for that one step, and recovers once more.
