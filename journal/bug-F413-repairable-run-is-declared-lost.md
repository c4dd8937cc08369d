# F413: a recovery declares runs lost that two backups have between them

**Found by** a model-run check, as an intermittent failure of `TestImportKeepsARunThatABackupCompletesBetweenTwoFiles`. One backup had the start of a run, and another its certificate. Both listed the start as missing.

**Causes.** A member asked its peers only about intact links directly below a hole, and a peer's survey moved exactly those into the hole. The result also stayed final when a read found more damage.

**Fix.** A list is final only if every peer has denied every link of it, and only for the damage that was known then (`repair/final_losses.go`). That replaces the notion of a broken run.
The other option, a second set for links that lack only a certificate, would have needed an update wherever damage is listed.

**Cost.** One survey for each hole of a sender, once a second during a recovery. It delays the recovery only if all members lack some link.

**Limit.** A run that is spread over three backups can still race: a member's denial can precede the repair that lets it supply the link. This was reasoned, and not seen.

**Test.** `TestListOfLossesIsProvisionalWhileAPeerOffersOneOfItsLinks`.
