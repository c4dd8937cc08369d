# F550, F551: crafted rosters and names still took too much memory

**Found by** a model-run check of the fix for F469. Neither needs a key.

| Label | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| F550 | Two of seven addresses answered the request for a later recovery with 8 MiB of another group's epochs. Each honest node took about 580 MiB, and `roster fetch` 555 MiB for the same file. | Both used `ParseRosterFile`, which kept a table of 32 KiB for each key that had signed a closing. | The node uses `ParseGroupFile`. `roster fetch` has no trusted roster, so the parser also releases the tables of all but the last epochs. The peaks are now 173 and 62 MiB. |
| F551 | A proof of 60 MiB with 4.5 million headers took `verify.mjs` 2 GiB. | The count of values allowed for 50 bytes each, and a distinct name takes several hundred. | It counts distinct names too before it parses. The peak is now 250 MiB. |

Verifying closings without tables would also bound the memory, but would slow the verification of every proof after epoch 1.

**Cost.** The first use of an old epoch's replaced keys builds their tables again. No time was measured.

**Tests.** `TestParsedEpochsRetainNoKeyTables` and `TestSecondVerifierRefusesManyNamesBeforeItParses`.
