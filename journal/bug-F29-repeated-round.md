# F29: a synchronization log counts one round 8,640 times

**Found by** an independent model-run check, in which the exporter repeated a genuine round and signed the file.

**Cause.** Only the exporter's signature protected the list of rounds.

**Fix.** A repeated round id makes the log invalid. So does a round more than an hour before an earlier one in the file, so the verifier keeps only the ids of the last two hours.

**Options.** Strictly ascending times need no memory, but refuse honest logs whose segments overlap after the group's time was set back. All ids would make memory grow with the file.
Every release names a segment by its first round, keeps its rounds within an hour of that, and exports segments by name. So the bound of an hour holds for all honest files.

**Test.** `TestSyncLogRejectsARepeatedRound` in `evidence`.

**Cost.** None.
