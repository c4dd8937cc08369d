# F501: a faulty sender has the relay pause the honest witnesses

**Found by** a model-run check on real processes, with 13 to 25 members. One faulty sender submitted its next 20 batches to all but the relay, 300 to 450 times a second.
The relay changed about once a second, and the p99 rose from 78 to 556 ms at 25 members. No publish failed.

**Cause.** `Witness.tryForward` prices a submission by its payload. The relay charges the witness 20 µs for each entry, and refunds only the sender.
So it pauses the witnesses, their votes wait, and they replace it.

**Open.** No fix was tried in the product. The direction is to forward each entry once in a term, and to charge `tryForward` for each entry at `n` times the relay's price.

**Test.** `TestFaultySenderCannotMakeTheRelayPauseHonestWitnesses` is expected to fail.
