# F310: the keys of epoch 1 can sign a log from before that epoch

**Found by** a model-run tester of F27's fix. After a roster change, four nodes ran with the first roster, empty disks and sources a year behind. The newest roster verified their log without a warning. **Open.**

**Cause.** A later epoch starts at its predecessor's closing. Nothing that a verifier has dates the start of epoch 1: neither the roster nor the closing has such a field.

| Option | Why not |
| --- | --- |
| A date in the roster or the closing | It needs a new format, and the signed ones of existing groups cannot gain it. |
| The stamp of the first link, carried in the log | The closing covers it only through the whole chain. A forger would also write a released format, which lacks it. |
| Exclude all rounds of a closed epoch 1 | Honest logs of both releases would prove nothing. |

A quorum of an epoch's keys can equally sign false rounds within that epoch, which no rule can detect.

**Test.** `TestSyncLogExcludesARoundBeforeTheFirstEpoch` in `evidence`, marked as expected to fail.
