# F532: the harness's file system kept the descriptors of replaced files

**Found by** the combined scenario, seed 1014 with 4 nodes. It was a bug of the harness, and no released node has it.

**How it showed.** A restored node waited for its operator at an unproven archive file, and had used up 20,000 file descriptors after 220 s.

**Cause.** At each attempt the node reads the files again, and replaces the index of each without a sync. To revert unsynced writes at a power loss,
`faultnode.FS` keeps a descriptor of the file until its sync. A replaced file has no name, so that sync never came.

**Fix.** When it opens another file, `faultnode.FS` closes those that have neither a name nor a handle. That costs one `fstat` for each closed file with unsynced writes.

| File system of a node that waits at 3 unproven files | Descriptors |
| --- | --- |
| The operating system's | 44 or 45 for 30 s |
| The harness's, before the fix | From 275 to 4,985 in 56 s. Nearly all were of deleted index files. |
| The harness's, after the fix | 69 or 70 for 55 s |

The waiting node still rewrites those index files, about 85 a second in that run.

**Test.** `TestReplacedFilesWithUnsyncedWritesReleaseTheirDescriptors`.
