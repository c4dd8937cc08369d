# F128: the manual overstates what a cursor file knows of a TCP socket

**Found by** a model-run tester of the fix for [F36](bug-F36-subscriber-loses-records.md). With a TCP socket as standard output, a reader that read nothing and crashed lost 50 of 50 lines. With a Unix socket it lost none.

**Cause.** For TCP, `SIOCOUTQ` counts the bytes that the receiving kernel has not acknowledged. The protocol does not tell a sender what the receiving process has read, so the command cannot do better.

**Why no fix exists.** In one run the reader takes every line, and in the other it takes none and its host loses power. The receiving kernel acknowledges the same bytes in both, and may advertise the same window, so the command
sees the same packets. If it ever saves a position in the first run, it skips lines in the second. Never saving one repeats the whole feed at each start. A refusal of TCP sockets would only move
users to a pipe into `nc`, which loses the same lines.

**Change.** The manual, which had claimed this for every socket since that fix, now says what holds for TCP. The code is unchanged.

**Test.** `TestCursorFileDoesNotPassTheUnreadLinesOfATCPSocket` in `cmd/quorate` shows the skipped line, and is expected to fail.

## A torn line of a write-only file

`subscribe` could not read such a file, did nothing, and joined its first record to the torn line. It now saves the file's size in the cursor file, as `output_size`. At a start it appends a newline, unless the file is empty or has that size.
Always appending one would have put an empty line into the feed at each start.

**Tests.** `TestFirstRecordDoesNotJoinATornLineOfAWriteOnlyFile` and `TestWriteOnlyFileGetsNoEmptyLineAfterACleanStop`.

**Cost.** After a crash such a file keeps its torn line, or gets an empty one.
