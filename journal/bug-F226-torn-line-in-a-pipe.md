# F226: a restart on the same pipe joins a record to a torn line

**Found by** a model-run tester of the commands. `subscribe --cursor-file` ran in a loop into one consumer, and was killed inside a line of 100 kB. The next run printed the record directly behind the
torn part. The consumer got one invalid line, and the cursor file passed the record.

**Cause.** Only writes up to `PIPE_BUF` are atomic, and the repair of [F36](bug-F36-subscriber-loses-records.md) covered only files.

**Fix.** Before a longer write to a pipe or socket, the cursor file records that pipe's device and inode. The next save removes them. A run that finds its own pipe there begins with a newline.
A newline after every crash would be simpler, but would give an empty line to readers that never see a long one, and to new readers.

**Tests.** `TestFirstRecordDoesNotJoinATornLineOfAPipe` and `TestNewPipeGetsNoEmptyLineAfterATornLine`.

**Cost.** A feed with long lines saves its cursor file up to twice as often. If the crash came after the write, the reader gets an empty line.
