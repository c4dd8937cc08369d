# K316: one restore declares at most 512 damaged ranges

**Found by** reading. `ListMissingLinks` cuts its list there, because the decoder of every release refuses a longer status.

**Why the limit stays.** A member with a longer list would count as silent at the released nodes, whose operators would then be told to leave out the member with the only copy.
A higher limit needs a new protocol, and would still be a limit: a roster has at most 15 MiB. Merging ranges would give up the intact bulletins between them.

**Changed.** `history_unavailable` and the runbook name the step: write `ORIGIN` into the present data directories, and start again.

**Measured** on four processes with 600 damaged links in the only backup, at a load average above 100. The first restore took 456 s, since the others crossed each hole, and declared 512.
The status named the step a minute later. The second restore took 4 s and declared the rest, and every node served all 1,200 intact bulletins.

**Test.** `TestEveryDamagedRangeIsListedAsMissing` stays marked.
