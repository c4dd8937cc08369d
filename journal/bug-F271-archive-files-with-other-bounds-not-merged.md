# F271: restored archive files with the same links and other bounds are not merged

**Found** by a model-run tester, on 7 processes, as a remainder of F251.

**How it showed.** `archive_dir` had two sets of files of the same links, written with different values of `archive_period`. Only one had the prompt confirmations, and no peer did.
After 75 s, 26 to 28 of 50 proofs were `unproven_release` or `late_release`.

**Cause.** The node merged certificates only before it moved a redundant file aside: a duplicate, or one that later revisions cover. A read takes the first file that has its link.

**Fix.** The node also runs that merge for each intact file that overlaps another intact one. A file that gains a release time gets a revision, which replaces the files within its bounds.
Files that overlap only in part both stay, with the same release times.

**Test.** `TestFilesWithOtherBoundsShareTheirEarliestReleaseTimes` in `internal/store`. It fails without the fix. It also checks that the rewrites end.

**Cost.** The node reads files that overlap several times whenever it lists all files, as at each start.
