# F122: retired keys of one epoch hide the bulletins of an earlier one

**Found by** a model-run tester, as a lead from reading. A test confirmed it.

**Cause.** A checkpoint had upper bounds only. As the end of a period, one with sequences below the previous closing hid the difference. As the start, one that was dated into an earlier epoch hid the bulletins since then.

**Fix.** Both verifiers and the node refuse a checkpoint with a sequence below an earlier closing's, or whose `latest` precedes the stamp of the previous closing. An honest signer's chains start at those sequences, and it signs after that stamp.

**Limit.** The stamp precedes the end of the closing, so leaked keys can still misplace the bulletins that were delivered during it.
`TestCheckpointCoversNoBulletinThatTheClosingDeliversLater` in `evidence` shows that, and is expected to fail. The closing's expiry is no bound, since the next epoch can sign a true checkpoint before it.

**Test.** `TestCheckpointHidesNoBulletinOfAnEarlierEpoch` in `evidence` runs both verifiers.

**Cost.** If more than `f` sources were ahead at a closing, the next epoch's checkpoints are invalid until true time passes its stamp. A node then exports without them.
