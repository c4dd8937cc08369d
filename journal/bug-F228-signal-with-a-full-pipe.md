# F228: a full pipe keeps a command from ending at a signal

**Found by** a model-run tester of the commands. `subscribe` and `publish --jsonl --json` still ran 15 s after SIGTERM if their reader stalled. After the SIGKILL that follows, `publish` had not named its id,
so a repetition published the lines again.

**Cause.** The signal only canceled a context, which a blocked write does not watch. `export --output -` and a single `publish` had the same fault.

**Fix.** These commands write to a pipe or socket in pieces of `PIPE_BUF`, each after `poll`. After a signal, a write fails once the reader has read nothing for the 5 s that `subscribe` already allowed at its exit.
Setting `O_NONBLOCK` would have changed the descriptor for the other processes that share it.

A tester of that fix sent standard error into the same pipe, and the last message blocked. After a signal it is now written in the same way, which can take 5 s more. Without a signal it waits, so a pager loses no message.

**Tests.** `TestSignalEndsACommandWhoseErrorOutputIsStalledToo`, `TestPublishNamesItsIDAfterASignalIfItsReaderStalls`, and the SIGTERM case of `TestFirstRecordDoesNotJoinATornLineOfAPipe`.

**Cost.** One or two more system calls for each 4 KiB of such output.
