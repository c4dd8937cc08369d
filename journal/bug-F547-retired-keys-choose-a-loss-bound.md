# F547: leaked retired keys choose the last link before a declared loss

**Found by** a model-run check of the fix of F414, on real processes. The group replaced two of four node keys, and restored backups from before that change.
A faulty member brought a chain that it had continued with those keys. The honest nodes then served a forged bulletin under a sequence that another bulletin had been confirmed with.

**Cause.** The catch-up refuses such a link, since nothing traces it to the closing. But `lossBoundFetcher` takes the bound of a loss from any link with a certificate.
The recovery names that link as the retained head, which proves the forged chain.

**Open.** It needs leaked keys, which docs/guarantees.md excludes. An honest member with the newest backup sends the same messages: the links between its head and the closing are lost, and no other member has that head.
So no rule refuses one and keeps the other.

| Option | Result |
| --- | --- |
| Require a trace or `f+1` holders for a bound, as for archive files | Not built. After a change of keys, it gives up the bulletins of the `f` newest backups, with no fault at all. |
| Wait until the operators confirm that backup | Not built. It is safe, but needs a new setting: archive files are confirmed by copying them, and a `data_dir` cannot be copied to another member. |

**Tests.** `TestRestoredGroupTakesNoBackupThatRetiredKeysHaveSigned` is expected to fail. `TestRestoredGroupKeepsTheOnlyBackupOfAnEpochWithRetiredKeys` is the honest case.
