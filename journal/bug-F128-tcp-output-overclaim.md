# F128: the manual overstates what a cursor file knows of a TCP socket

**Found by** a model-run tester of the fix for [F36](bug-F36-subscriber-loses-records.md). With a TCP socket as standard output, a reader that read nothing and crashed lost 50 of 50 lines. With a Unix socket it lost none.

**Cause.** For TCP, `SIOCOUTQ` counts the bytes that the receiving kernel has not acknowledged. The protocol does not tell a sender what the receiving process has read, so the command cannot do better.

**Change.** The manual, which had claimed this for every socket since that fix, now says what holds for TCP. The code is unchanged.

**Test.** `TestCursorFileDoesNotPassTheUnreadLinesOfATCPSocket` in `cmd/quorate` shows the skipped line, and is expected to fail.
