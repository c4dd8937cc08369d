# F27: retired keys prove completeness a year later

**Found by** an independent model-run check. A quorum of replaced keys signed a checkpoint of epoch 1 with a later date, and `--require-complete` passed under a roster file with the closing.

**Cause.** The verifiers compared links with the closing, but not checkpoints.

**Fix.** A sealed member signs no checkpoint, and one honest member is among a checkpoint's signers and the closing's voters. So a checkpoint after the closing's expiry is invalid.
So is one above the closing's heads, which as the *start* of a period would hide bulletins of the next epoch.

**Wrong guess.** The expiry alone seemed enough. But the next epoch can deliver up to a block lifetime before it. The reported period, and the exporter's own statement,
therefore also end at the `earliest` of the closing's stamp. Refusing at that stamp would be wrong, since the one honest signer can have voted after it.

**Test.** `TestRetiredKeysProveNothingBeyondTheClosing` in `evidence` runs both verifiers.

**Cost.** None for honest files. Within their own epoch, leaked keys still count as faulty members. The rounds of a synchronization log are not compared with the closing,
because honest rounds continue until each node learns of it.
