# F755: a failed load of an offloaded link gave false complete answers

**Found by** a tester, reading [K25's fix](bug-K25-common-budgets.md#locks-fixed).

**How it showed.** Among 4 real nodes, a faulty member sent its locks as a closing's reply, which offloads them. One page of the scratch file was then damaged, and the chain was confirmed.
For up to 2.5 s the live node answered 404 `not_delivered` with a later `complete_through`, and a complete search had 3 of the 7 bulletins. It passed without the damage.

**Cause.** The archive takes a commit's links after their sync. It stopped at a failed load, and only the next commit reported that. A failed flush of its buffer, as on a full disk, stopped it too.

**Fix.** After a failed load, every read fails until the recovery replays the log, and `Commit` returns the failure. A failed flush fails only the writer, and the links stay in the buffer.

**Options.** A load before the commit would hold all links of a closing in memory. Serving a replay meanwhile needs the link count that the archive has not reached.

**Tests.** `TestFailedLoadOfACommittedLinkFailsReadsUntilTheRecovery` and `TestFullDiskHidesNoOffloadedLinkOfACommit` in `store`. The case of the full disk was shown only there.

**Cost.** Stored records get 503 until that recovery, which took 2 s.
