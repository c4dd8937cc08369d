# F11: a rebuild's guessed order was served

**Found by** an independent model-run check, on unchanged processes.

**How it showed.** A block of rows was damaged, and the same links were damaged in the archive or `archive_dir` was unmounted. Complete searches
omitted and repeated bulletins, a read returned another sender's record, and a delivered id was `dropped` and published again. It outlasted a
restart. An export could loop for ever.

**Cause.** The rebuild guessed an order for the lost links, and wrote those rows while reads still used the old runs, which had the true order. Only
memory knew that a rebuild was unfinished. The rebuild took an unmounted `archive_dir` for lost files, and the archiver then rewrote intact files in the
guessed order. A record or file of another order replaced a damaged row unchecked. Readers skipped a row that did not match its index entry. A request
for a rebuild that arrived during one was dropped.

**Fix.** One invariant, which also holds on disk: the runs in use list each link at the ordinal of its row.

- An intact row keeps its sender and height, even if it is a lost row. A record of another link is ignored.
- A damaged row takes the link that the old runs list. So nothing is guessed while they are readable, and all cursors survive.
- Otherwise the manifest first replaces the runs by a placeholder without a file. Reads that need the index then fail, also after a restart, until the
  new runs are installed. The plan for the order is tried out before any row is written. If records contradict the rows, it omits the period files, and then all records.
- A rebuild waits while `archive_dir` cannot be listed.
- Readers compare each row with the sender and height that the index gave, and report a mismatch as damage.
- A file that is restored during a rebuild causes another.

**Options.** A second generation of rows files would make the rebuild atomic, but changes the format and needs the space. Refusing all reads during
every rebuild would stop publishes with ids for its whole duration, after one flipped bit. The placeholder needs no format change, and is used only when
the index is damaged at the same links.

**Tests.** In `internal/store`: `TestInterruptedRebuildServesNoGuess`, `TestIndexRestoresTheOrderOfLostLinks`, `TestRebuildWaitsForTheArchiveDirectory`,
`TestRebuildIgnoresFilesOfAnotherOrder` and `TestRequestDuringARebuildCausesAnother`. Each failed before the fix. `TestRepeatedDamageKeepsReadsAndCursorsExact` was added afterwards, and passed 300 seeds. One of the finder's scripts waits for rows that
the rebuild writes while `archive_dir` is unmounted, which it no longer does. Its adapted copy restarts the node during the wait, mounts the directory, and restarts it again during the rebuild.

**Cost.** While `archive_dir` is unavailable, a damaged row or run stays damaged, even if it describes local links. A rebuild that has lost rows and runs reads the
archive twice, or up to four times if records contradict the rows. Once an order is guessed it stays: a period file that returns later is written again.
