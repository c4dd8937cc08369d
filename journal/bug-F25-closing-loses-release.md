# F25: a roster change leaves timely bulletins unproven

**Found by** an independent model-run check: with no fault, 113 of 5,620 bulletins over 12 changes were `unproven_release` at every member.

**Cause.** Only the first certificate at or above a link counts. The closing's certificate went to each head, and the certified links below it kept their ready certificates, which hid it.
The ledger removes those when a confirmation arrives, and the closed epoch's delivery did not.

**Fix.** `releasetime.InheritConfirmations` removes each certificate that hides an earlier release, while the links without one fit a window. The [review of stored links](bug-F10-supplier-strips-certificates.md)
applies it too, which covers a head that arrives later than its ancestors, and the epochs that the second release closed, unless their links are in `archive_dir` already.

**Options.** Skipping ready certificates in proofs and verifiers would change the format, and make the first release's history look late. For that last reason a ready certificate stays if the confirmation is
not prompt and an opening entry lies in between, as one does after every upgrade.

**Tests.** `TestClosingGivesAReleaseTimeToTheLinksBelowItsHeads`, `TestInheritConfirmations`.

**Cost.** The proof of such a bulletin has up to a window of ready entries.
