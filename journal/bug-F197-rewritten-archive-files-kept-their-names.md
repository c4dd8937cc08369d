# F197: rewritten archive files kept their names

**Found by** a model-run tester of the fix of F10.

**How it showed.** The review wrote a file again with restored certificates, under the same name. A backup that copies only new files, as the manual advises, kept the stripped one.
A crash between the two renames left no file for links that had already left `data_dir`.

**Cause.** The rewrite used the path for damaged files: move the old one to `superseded/`, then rename the new one.

**Fix.** A rewrite has a revision in its name: `TIME.r1_FIRST-END.export`. It is durable before the earlier one moves. Reads use only the highest revision, and the node moves an earlier one that a
crash or a backup has left once it has checked the later one. If the later one is damaged, the earlier one stays and is reviewed again. A repair keeps the name, since the backup's copy is still right.

**Options.** An atomic rename over the old file survives a crash, but the backup still misses it, and the node would delete a file.

**Tests.** `TestRewriteOfArchiveFilesSurvivesACrashAtEachStep`, with a kill and a power loss before each sync, rename and removal, and `TestBackupOfNewArchiveFilesRestoresTheReviewedCertificates`.
`TestUpgradeRestoresTheCertificatesOfArchiveFiles` required the same names, and now compares them without the revision.

**Cost.** A second form of file name. A backup holds both revisions.
