# F36: a subscriber's feed loses records

**Found by** an independent model-run check. After a short write (a full disk), `subscribe --cursor-file >> feed` left half a line, and the next run appended the repeated record to it,
so no valid line had that record. With a pipe, the cursor file passed 45 of 50 lines that were still unread when both processes were killed.

**Cause.** A completed `write` counted as consumed, and nothing looked at what a failed one had left.

**Fix.** `feedOutput` truncates the partial line of its own short write. At the start it reads the file's last line, removes a truncated JSON object or trailing zeros, and ends anything else with a newline.
`cursorSaver` queues positions with their output size, and saves the newest that has left the pipe (`FIONREAD`) or socket (`SIOCOUTQ`). At exit it waits for the reader.

**Options.** Always truncating the last line would delete a whole record whose newline an editor has removed. Waiting for an empty pipe never saves under steady load.
An unlimited wait at exit would deadlock a parent that reads only after the exit.

**Not possible.** No system call says whether a reader has processed what it has read.
`TestLinesInTheBufferOfACrashedReaderAreRepeated` in `cmd/quorate` shows that, and is expected to fail. The torn line of a file that the user cannot read was [fixed later](bug-F128-tcp-output-overclaim.md#a-torn-line-of-a-write-only-file).

**Tests.** `TestShortWriteLeavesNoPartialLine`, `TestFirstRecordDoesNotJoinATornLine`, `TestCursorFileDoesNotPassTheUnreadLinesOfAPipe`.

**Cost.** A parent that reads the pipe only after the exit waits 5 s, and gets those lines again in the next run.
