# F547: leaked retired keys choose the last link before a declared loss

**Found by** a model-run check of the fix of F414, on real processes. The group replaced two of four node keys, and restored backups from before that change.
A faulty member brought a chain that it had continued with those keys. The honest nodes then served a forged bulletin under a sequence that another bulletin had been confirmed with.

**Cause.** The catch-up refuses such a link, since nothing traces it to the closing. But `lossBoundFetcher` took the bound of a loss from any link with a certificate.
The recovery names that link as the retained head, which proves the forged chain.

**No node can tell these two runs apart.** In both, the rosters close the epoch at height 30, and only member 3 has links, up to height 12.

1. Member 3 is honest, and has the newest backup.
2. Member 3 is faulty, and has signed those links with the retired keys. The group had confirmed others.

The closing's digest is 18 lost links away. A pinned checkpoint at height 12 would decide it, but its proof needs the log as of the closing, which is lost too.
So each rule that decides by itself either gives up the bulletins of run 1, or serves those of run 2.

**Fix.** The nodes wait for their operators, as they do for such archive files. A bound needs a trace or `f+1` holders, from the prover that the catch-up uses.
Otherwise the log names the holders. The operators put each into `restore_without`, or into the new setting `restore_trusted`, whose members count as `f+1` holders for bounds alone.
They know what the nodes cannot: whether the keys were retired after a theft.

| Option | Why not |
| --- | --- |
| Give up an unproven bound | After a change of keys, it loses the bulletins of the `f` newest backups, with no fault at all. |
| Confirm by copying, as for archive files | A `data_dir` cannot be copied to another member. |
| Take the link from a trusted member's reply | A fetch accepts a late reply of any peer that it has asked. The prover knows who has stated a digest. |
| Accept a certificate with over `f` votes of current keys | It shows one honest lock, which the lost history may have outranked. |

**Cost.** A restore that has lost the end of an epoch with that many retired keys needs one more step by the operators, unless `f+1` backups end at the same links.
Either setting ends the wait. A faulty member can cause it, as it already can by a claim that it never supplies. No message or format changes.
A quorum of the fourth release still takes such a bound.

**Tests.** `TestRestoredGroupTakesNoBackupThatRetiredKeysHaveSigned` is run 2, and `TestRestoredGroupKeepsTheOnlyBackupOfAnEpochWithRetiredKeys` run 1. Both require the wait.
`TestRestoredGroupKeepsTwoBackupsOfAnEpochWithRetiredKeysByItself` needs no setting.
