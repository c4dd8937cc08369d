# F150: commits continue while `ORIGIN` cannot be renewed

**Found by** a model-run tester, by reading F109's fix. A package test confirmed it. The fork was not reproduced on real nodes.

**Cause.** A renewal needs a new file, but the log is preallocated. On a full disk a backup could thus lack many commits, and still pass as intact when restored in place.

**Fix.** After a renewal has failed to write, commits fail until one succeeds. It is retried each second. A failure to read the file does not count, so its deletion cannot stop a node for good.

**Test.** `TestCommitsStopWhileTheFileCannotBeRenewed` in `origin`. It fails if the fix is taken out.

**Cost.** A node with a full disk stops voting about a second after its next commit, where it could first use up its preallocated log.
