# F893: the status names no step for a denied prefix of a bucket

**Found by** a model-run tester of [F822's fix](bug-F822-nested-archive-is-ignored.md), on four real nodes.

**How it showed.** A member's bucket had the archive at the right path, beside a prefix `logs/` whose listing got 403. A restore of the group waited, and the status only said to check the store and the credentials.
The empty object `logs.superseded` ended the wait without a loss, but only the manual had that step. Before the search of buckets, the same restore ended by itself.

**Cause.** The search returned a failure of the store as it was, as if each were an outage.

**Fix.** That error names the tombstone too. The wait remains, since a denied prefix may have the only backup.

**Test.** `TestImportNamesTheTombstoneOfADeniedPrefix`.
