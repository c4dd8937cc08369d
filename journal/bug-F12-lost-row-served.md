# F12: a search and a cursor skipped bulletins after `archive_dir` returned

**Found by** an independent model-run check, on unchanged processes.

**How it showed.** One row was damaged while `archive_dir` was unmounted. After the mount, a complete search had 10 of a batch's 100 records, and the
cursor of sequence 1 resumed at 101.

**Cause.** A lost row has a sender and a height, and a count of 0. A read took the link from its period file as soon as that was readable, but built its cursors from the
row, so each of them lay after the whole batch. Proofs and exports took their last link from such a row too.

**Fix.** No read uses a lost row. If its file is readable, the read starts the rebuild that completes the row. The rebuild also waits for an unmounted directory
([F11](bug-F11-guessed-order-served.md)), so this fault no longer makes a lost row.

**Test.** `TestLostRowIsRefusedAlthoughItsFileHasReturned` in `internal/store`.

**Cost.** Such a link gets 503 until that rebuild has reached it.
