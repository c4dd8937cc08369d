# F88: a second, later confirmation

**Found by** a model-run tester. A faulty relay had an honest sender's head confirmed again 4 s later, and pushed the link with that certificate to each node with a replaced disk. Every honest proof then said `late_release`.

**Cause.** A node kept the first confirmation certificate that it received, for good.

**Fix.** The [review of release times](bug-F10-supplier-strips-certificates.md) goes by the time that a certificate proves, and not by its presence. It replaces a late confirmation with any peer's earlier one.

**Options.** Refusing to confirm a delivered head would break totality: a member that holds only the ready certificate needs those votes.

**Test.** `TestReviewReplacesALateReleaseOfAQuietSender`. The tester's script was adapted only to the current id query.

**Cost.** None beyond that review's.
