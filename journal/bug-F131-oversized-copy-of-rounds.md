# F131: a peer's copy of time rounds was parsed before its size was checked

**Found by** the [audit of what faulty members control](liar-audit.md), by reading.

**How it showed.** A node that fetches its synchronization log took 8 MiB of empty records as a reply. Refusing them took 15.7 million allocations and about a second, and an awaited reply is not charged.

**Cause.** The size limit exempts a copy of one round, and the code counted rounds by parsing all records.

**Fix.** A copy above the limit must be one record, which its first length field shows.

**Test.** `TestOversizedCopyIsRefusedBeforeItsRecordsAreParsed` in `timekeeper`.

**Cost.** None.
