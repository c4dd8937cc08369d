# F110: a current subscriber cannot resume at a node whose `archive_dir` is unavailable

**Found by** two model-run testers. It is a regression of the fix for K9. The node was ready and had every bulletin that the subscriber needed in `data_dir`, but answered 503.

**Cause.** A stream that resumes by sequences compares each sender's last consumed record. That of a quiet sender had moved to `archive_dir`, and any failed read refused the stream.

**Fix.** The index stays in `data_dir`, and gives the height of such a record. The node fetches the certified links at those heights from its peers, all senders of an epoch together, and compares those.
This also covers a damaged record. It refuses only if no peer supplies one within 5 s.

**Options.**

| Option | Why not |
| --- | --- |
| Omit the comparison | An unreadable record would pass for a matching one, and K9 would be back. |
| Compare later, while the stream runs | By then the cursor has passed the sequence, and the subscriber's next request is not compared. |
| Keep the checksums of moved records in `data_dir` | A new format, and it lacks what earlier releases have moved. |

**Tests.** `TestUnreadableRecordOfAPositionIsComparedWithAPeersCopy` in `internal/api`, and `TestPeersSupplyTheRecordsOfSeveralSenders` in `internal/node`.

**Cost.** While records are unreadable, each such resumption takes at least one fetch of up to 1 MiB. A reply decodes about 8 moved segments, so 50 quiet senders can need 7 fetches, by calculation.

**With the fix reverted.** The test in `internal/api` fails with 503 if an unreadable record refuses the stream again. The other tests a function that the fix has added.
