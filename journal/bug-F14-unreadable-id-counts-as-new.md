# F14: an old id was delivered again while `archive_dir` was unreadable

**Found by** two independent model-run checks, on unchanged processes.

**How it showed.** With `archive_dir` unmounted, the retry of an id older than 25 hours got 201, also with other content.

**Cause.** The lookup ignored a read error for such a link on purpose, so that a collision of 40-bit hashes could not make a new id depend on `archive_dir`.

**Fix.** Every read error refuses the publish with 503 `storage_unavailable`.

**Test.** `TestOldIDIsUnknownWhileItsFileIsUnreadable` in `internal/store`.

**Cost.** While `archive_dir` is unreadable, a new id is refused if its hash equals that of a moved one: by calculation, one id in 11,000 for a member with 100 million moved ids.
