# F122: retired keys of one epoch hide the bulletins of an earlier one

**Found by** a model-run tester, as a lead from reading. A test confirmed it.

**Cause.** A checkpoint had upper bounds only. As the end of a period, one with sequences below the previous closing hid the difference. As the start, one that was dated into an earlier epoch hid the bulletins since then.

**Fix.** Both verifiers and the node refuse a checkpoint with a sequence below an earlier closing's, or whose `latest` precedes the stamp of the previous closing. An honest signer's chains start at those sequences, and it signs after that stamp.

**The closing itself.** Its stamp precedes its deliveries, so a start that was dated between the two hid them. The closing's expiry cannot bound what is valid, since the next epoch can sign a true
checkpoint before it. It can bound what is claimed: both verifiers now start a period no earlier than that expiry, and a node picks an earlier start if the requested range needs one.
An honest collector's checkpoint lasts two block lifetimes, so an honest file's report changes only if the change of the roster more than halved the lifetime. Its verdict never does.

**No fix is possible for the rest,** which needs a quorum of leaked keys and a first delivery after the expiry, as in a stall of the whole group. Take two runs with the same closing.
In the first it is delivered at once, and the next epoch signs a true checkpoint 5 s later. In the second all members stall for 19 s, and the leaked keys sign the same statement. The exports are
equal byte for byte, and the first is an honest file of a release, which must stay valid and complete. No signature of the old epoch can help, since a stall can follow the last one ([K10](bug-K10-release-before-a-stall.md)).
The same keys can misdate every bulletin of their own epoch: they count among its faulty members, and exceed `f`.

**With [pins](pins.md)** such a checkpoint is still valid, but never pinned, and no honest node takes it from a peer (`TestBackdatedCheckpointIsNotPinned`, `TestNodeTakesOnlyPinnedCheckpointsOfRetiredKeys`).

**Tests.** `TestCheckpointHidesNoBulletinOfAnEarlierEpoch` and `TestPeriodDoesNotStartWhileThePreviousClosingIsOpen` in `evidence` run both verifiers.
`TestPeriodEnclosesATimeRangeThatStartsDuringAClosing` in `internal/api` checks the node's choice.

**Cost.** If more than `f` sources were ahead at a closing, the next epoch's checkpoints are invalid until true time passes its stamp. A node then exports without them.
