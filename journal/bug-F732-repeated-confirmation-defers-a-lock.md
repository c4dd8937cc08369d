# F732: a repeated confirmation defers a sender's lock for a whole handover

**Found by** running `TestEachSilentRelayInARowCostsAboutOneTimeout/three` with other seeds.

**How it showed.** With 3 of the first 8 seeds, one sender's batch waited about 100 to 200 ms longer than the others' after three silent relays. No member lied.

**Cause.** A new relay repeats its predecessor's last confirmations, and each reserves that sender's chain. The sender had the predecessor's last echo
certificate, and submitted it. The relay deferred it, discarded the later entries for their gap, and asked for the locks again. Only a failed item
released a reservation, and that confirmation did not fail. So the sender waited for its witnesses, or for the end of the handover.

**Fix.** When a sender submits locks, the relay releases its chain, unless it has a lock or an open fresh link of that sender. It then has no attempt
that the reservation could protect. The voters' rules are unchanged. The test now passes with the first 16 seeds, at 157 to 208 ms against its limit of 210.

**Test.** `TestRepeatedConfirmationDefersNoLockThatItsSenderSubmits`.
