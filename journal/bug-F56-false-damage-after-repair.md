# F56: a false damage report after a repair

**Found by** two independent model-run checks, on unchanged processes.

**How it showed.** After an archive file was fetched again under load, every publish with an id got 503 until a restart, while `/readyz` was 200. On a node that had
started from a checkpoint, such a report also blocked all later repairs of that sender.

**Cause.** A link that a rebuild could not read is a candidate for every lookup until the next rebuild. If it was an opening entry, the id lookup and the record scan parsed its
nonce as a payload, and reported it as damaged. The repair found it intact, and so wrote no row and requested no rebuild. A report for a link below the base was
never removed, and the older store's damage or error held up the repairs and the rebuild of its parent.

**Fix.** Both readers skip opening entries. A repair requests the rebuild whenever it empties its own store's list, also without writing a row. Each store is repaired whatever the other returns.

**Test.** `TestRepairedOpeningIsNotReportedAsDamaged` in `internal/store`. The first script is a race, and passed in the one run that was made before the fix. The test failed with the reported error.

**Cost.** None.
