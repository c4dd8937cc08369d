# F171: a stamp in the future stops retention

**Found by** a model-run tester. All sources were a day ahead for one bulletin. After the runbook's `ignore_archived_time`, nothing left `data_dir`, and the status had no problem.

**Cause.** Three waits used the wrong time. A cut has the highest stamp so far, the next cut waits for the period after the previous one, and a file waits for the period of its first link.

**Fix.** If a cut has a time more than a period after the trusted time, the node lowers the cuts' times to the present. Their links exist, so they are at least that old.
A file that starts with such a stamp is copied as soon as the last link has a plausible one.

**Option not taken.** Ignoring such a cut's age would remove the later, correct links at once, since they inherit the highest stamp.

**Test.** `TestRetentionContinuesAfterStampsInTheFuture` in `store`, with the wrong links not copied, cut, and removed.

**Cost.** One more checkpoint for each cut until the wrong stamp has passed. The wrong links stay for `local_retention` from the time of their discovery.
