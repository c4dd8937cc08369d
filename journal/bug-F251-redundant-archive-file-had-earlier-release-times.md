# F251: of several archive files with the same links, the one with earlier release times is moved aside

**Found** as an open lead of [F240](bug-F240-archive-file-rewritten-under-its-name.md), and shown in a test of the store. It was not run on separate processes.

**How it showed.** A restored backup had two intact files of one span, such as an original and its repair from peers with later confirmations. The node kept the first by name, which is random,
and served its later release times or none. The review that followed helped only if a peer had the earlier confirmation.

**Cause.** The node moved a duplicate aside without reading it. So it did with an earlier revision, although a repair of the later one can have lost a confirmation.
A review that wrote a revision also moved both duplicates aside, after reading only one.

**Fix.** Each review of a file first takes the confirmations of the files that overlap it, as it does a peer's answers. Before the node moves a redundant file aside, it runs that review without peers,
and writes a revision if a release time improves. So two files that are each better in some links lose nothing. If that fails, both files stay and a review is due.

**Test.** `TestRedundantFilesKeepTheirEarliestReleaseTimes` in `internal/store`. Six of its eight cases fail without the fix, and the other two are controls.

**Cost.** After the restore of a backup with redundant files, the node reads those too at its start, and the file that stays several times.
