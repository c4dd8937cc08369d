# F218: a faulty sender has honest relays replaced by hiding its batches

**Found by** reading. The simulator confirmed it, and it was not run on real processes. **Fixed.**

**How it showed.** A faulty sender relayed each batch itself, to the relay and to just enough others for a quorum, and submitted only the ready entry. The relay changed 5 times in 6 s at 4 members,
and 6 times at 13. Those changes ignore the budgets of claims.

**Cause.** The `f` honest members without the batch fetched each link, with a confirmation by the relay, and concluded that the relay omitted them. A claim counts as a complaint.
With those of the faulty members they reached `3f/2+1`, which needs no budget.

**Fix.** A member records which blocks and certificates the current relay has sent it. A fetch counts against the relay only if a fetched link has a certificate of an unexpired block
of that relay, and the member had not received both. Each block counts once, so those that it missed around the start of a term cause no claim.

**Options not taken.** Requiring that the echo certificate is the relay's too fails if the sender hides the ready entry instead. Not counting claims as complaints would leave the changes within the budgets, and the fallback of honest senders.

**Tests.** `TestHiddenBatchesReplaceNoHonestRelay` in `sim` fails without the fix. `TestRelayThatOmitsAVoterIsReplaced` fails if no fetch counts.

**Cost.** Up to 8,192 digests in memory. A relay that omits only the blocks of ready entries, or makes its blocks expire before a fetch, gets no claim from a member that publishes nothing.
That member then delivers each link one fetch later. No member can tell the former from a sender that hides its ready entries.
