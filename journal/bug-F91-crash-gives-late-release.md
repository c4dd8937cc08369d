# F91: one crash gives a late release

**Found by** a model-run tester, with no faulty member. A node was killed between a link's ready certificate and its confirmation. After its restart, its export gave that link the release time of the sender's next bulletin, 4 s later.

**Cause.** The node fetched from its certified head, so it never received that link's confirmation, and the next link's one delivered both.

**Fix.** The link's release is not prompt, so the [review of release times](bug-F10-supplier-strips-certificates.md) fetches the missing confirmation. After a restart that happens during the rejoin wait.

**Options.** Fetching from the delivered height would get it from an honest supplier only. A reply of limited size could then also hold nothing but links that the node has, which makes no progress.

**Test.** `TestReviewReplacesALateReleaseOfAQuietSender`.

**Cost.** A node that catches up without a restart serves the later release time, which is still a true upper bound, until its next review. That starts within 250 ms.
