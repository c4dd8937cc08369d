# F310: the keys of epoch 1 can sign a log from before that epoch

**Found by** a model-run tester of F27's fix. After a roster change, four nodes ran with the first roster, empty disks and sources a year behind. The newest roster verified their log without a warning.

**Cause.** A later epoch starts at its predecessor's closing. Nothing that a verifier has dates the start of epoch 1: neither the roster nor the closing has such a field.

| Option | Why not |
| --- | --- |
| The stamp of the first link, carried in the log | The closing covers it only through the whole chain. A forger would also write a released format, which lacks it. |
| Exclude all rounds of a closed epoch 1 | Honest logs of both releases would prove nothing. |

**Fix.** A new group's roster has `start`, the time of the host that creates it. The report of a closed epoch 1 excludes earlier rounds. That clock can be wrong, so a [pinned](pins.md) round counts whatever its date,
and a `start` after the closing is ignored. No node reads `start`. The signed roster of an existing group cannot gain one: its unpinned rounds rest on the keys, at any date.

**Test.** `TestSyncLogExcludesARoundBeforeTheFirstEpoch` in `evidence`.
