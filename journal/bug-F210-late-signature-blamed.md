# F210: proven exports blame an honest member after a closing in the future

**Found by** a model-run tester, in the fix of [F173](bug-F173-closing-in-the-future.md). With one member 20 ms farther away, repeated proven exports made the exporter log that member's signatures as invalid.

**Cause.** A signature names its statement only by `Latest`, and every demanded collection used the epoch's start. A late signature was verified against the next collection's statement.

**Fix.** `Latest` is the epoch's start plus the usual value modulo one minute. Two statements share it only if their usual values are whole minutes apart, to the nanosecond.

**Options not taken.** A counter starts again after a restart. `Earliest` in the signature message changes the protocol.

**Test.** `TestLateSignatureIsNotInvalidBeforeTheEpochStart` in `checkpoint`. The tester's script counted 12 invalid messages in 80 exports before the fix, and none after it.

**Cost.** Such a checkpoint lasts up to one minute longer.

**Checked again** with 480 exports from 6 clients. The exporter blamed the distant member in 3 of 3 runs before the fix, and in none of 3 after it.
