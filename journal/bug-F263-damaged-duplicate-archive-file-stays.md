# F263: a damaged duplicate of an archive file stays, and slows reads

**Found by** a model-run tester of [F240](bug-F240-archive-file-rewritten-under-its-name.md). A restored backup had a damaged file beside its repair, without an index. Each export of 50 MB took 5.6 to 6.9 s instead of 0.4 s.

**Cause.** `supersedeStaleFiles` moved a duplicate only if an intact file sorted before it. A damaged one that sorted first stayed. Each read of a segment scanned it again, succeeded with the next file, and requested no repair.

**Fix.** The function first checks the files, and then moves each unverified one whose links are all in intact files of at least its revision. It requests the review of release times, as for any duplicate.

**Test.** `TestDamagedDuplicateThatSortsFirstIsSuperseded` fails without the fix. In the tester's case the file is moved. The first export after the start still took 8.6 s, and the next two 0.4 and 0.6 s.

**Cost.** None was measured.
