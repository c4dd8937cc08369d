# F501: a faulty sender has the relay pause the honest witnesses

**Found by** a model-run check on real processes, with 13 to 25 members. One faulty sender submitted its next 20 batches to all but the relay, 300 to 450 times a second.
The relay changed about once a second, and the p99 rose from 78 to 556 ms at 25 members. No publish failed.

**Cause.** `Witness.tryForward` prices a submission by its payload. The relay charges the witness 20 µs for each entry, and refunds only the sender.
So it pauses the witnesses, their votes wait, and they replace it.

**Fix.** All that a witness sends the relay for a sender passes `sendForSender`, which charges 112 µs, and 48 µs for each entry or self-proposal, times `n`. The relay charges a witness
only for the signatures that it verifies, and nothing for its vote. While many senders are in debt their bursts shrink, since `f` of them would add up to a pause.

**Options.**

| Price of an entry | p99 of senders that a relay serves only through witnesses, simulated |
| --- | --- |
| 128 µs, six times the relay's price with a signature check | 205 ms, above that test's limit of 150 |
| 48 µs, with cached signatures free at the relay | 132 ms |

Forwarding each entry once does not work: the relay takes only a run that continues the sender's head, so a later submission must repeat the entries in flight.

**Cost.** Forwarded submissions are verified alone. The original script has 1 change of relay in 12 s on a busy host, against 16 in 20 s.

**Test.** `TestFaultySenderCannotMakeTheRelayPauseHonestWitnesses`, with 20 and 64 batches.
