# F405: an I/O error counts as permanent damage

**Found by** a model-run check. An archive volume went offline with EIO during a restore of the group, which declared 16 of 24 intact records lost within 5 s.
One ESTALE in the first read of a file had the same effect.

**Cause.** Three predicates classified errors, and disagreed about EIO. Each took every error that it did not know for damage. `bufio.Reader.Peek` consumed a read error, so the parser reported a wrong format.

**Fix.** `Store.ClassifyRead` returns valid, wrong or unknown, and unknown is the default. Wrong needs a tag, which `periodfile.parseFile` sets only if the parser has failed and no read of the file has.
So no parser can turn an I/O error into damage. The readers in `evidence` also repeat their first error, for `quorate verify`.
A lower file whose manifest is unreadable makes an import wait too.

| Option | Verdict |
| --- | --- |
| Add EIO to the list of access errors | The next unlisted error is damage again. |
| Count EIO in `data_dir` as a bad sector | An offline volume returns the same error. |
| Let no I/O error replace an archive file | A bad sector would never be repaired. The replacement is verified and has the whole span, and the old file is only moved, so that stays. |

**Cost.** If the only backup has an unreadable sector, the group waits until the operator has copied it with zeros. A failed read of a log sector at the start still counts as a damaged frame.

**Not changed.** An unmarked snapshot that starts before `archive_dir` is mounted misses the proof of its rollback. It cannot be told from a power loss with a late mount, which must need no operator (F3).

**A check with `strace` can time out.** It stops the node at every system call. With a tracer that got little processor time, the node lost its time and was unready after 40 s, and then served every record.
With an unhindered tracer, all of over 100 restores passed. A check should end the tracer after a bound, and require a logged read error.

**Tests.** `TestIOErrorListsNoLinkAsMissing`, `TestEmptyFileIsAWrongRead`, `TestFailedFirstReadIsNoWrongFormat`.
