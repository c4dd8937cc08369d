# F27: retired keys prove completeness a year later

**Found by** an independent model-run check. A quorum of replaced keys signed a checkpoint of epoch 1 with a later date, and `--require-complete` passed under a roster file with the closing.

**Cause.** The verifiers compared links with the closing, but not checkpoints.

**Fix.** A sealed member signs no checkpoint, and one honest member is among a checkpoint's signers and the closing's voters. So a checkpoint after the closing's expiry is invalid.
So is one above the closing's heads, which as the *start* of a period would hide bulletins of the next epoch.

**Wrong guess.** The expiry alone seemed enough. But the next epoch can deliver up to a block lifetime before it. The reported period, and the exporter's own statement,
therefore also end at the `earliest` of the closing's stamp. Refusing at that stamp would be wrong, since the one honest signer can have voted after it.

**Test.** `TestRetiredKeysProveNothingBeyondTheClosing` in `evidence` runs both verifiers.

**Cost.** None for honest files. Within their own epoch, leaked keys still count as faulty members.

## The synchronization log

**Found by** a model-run audit of this journal. Rounds were not compared with the closing, because honest ones continue until each node learns of it. So the report called a round "confirmed" that retired keys
had dated a year after their epoch, or a year before it, and derived each firm's offset from it. K11's rule limits only what a node fetches.

**Fix.** The file stays valid, but a round that ends after the closing's expiry, or before the start of its closed epoch, is in no count, offset, row or covered period. The report states their number in a warning.
`verify.mjs` reads no synchronization log, and claims nothing about one.

| Option | Why not |
| --- | --- |
| Refuse the file | Honest logs, also of earlier releases, can have such rounds. |
| Refuse after a grace period | Nothing bounds how late a node learns of the closing, and forged rounds within the period would count. |
| Count them if few keys were retired | It keeps only the rounds of a change, and the keys that stay can retire in an epoch that the verifier lacks. |

**Tests.** `TestSyncLogExcludesRoundsOutsideAClosedEpoch` in `evidence`, and `TestSyncLogReportExcludesARoundAfterTheClosing` in `report`.
`TestRosterOfAnyEpochVerifiesTheSyncLogOfEach` had its round three years after the closings, and now has it within the epoch, with the same assertions.

**Cost.** An honest log can get the warning, and lose its last rounds from the report. So it does for rounds that more than `f` wrong sources dated outside the epoch.
A verifier that has the closing neither in the log nor in its roster file cannot know that the keys are retired.
