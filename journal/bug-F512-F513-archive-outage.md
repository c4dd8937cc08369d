# F512, F513: an outage of the archive stopped reads that did not need it

**Found** by a model-run tester, with a bucket that answered 503.

## F513: one stalled read blocked all others

Lookups took seconds, a new subscription over 12 s, and a restarted follower never became ready.

**Cause.** One time slice runs at a time, and a task kept it while it waited for the bucket.

**Fix.** A slice expires once a read of an archive file has lasted 100 ms. Releasing it around each such read needs the task in every read function of the store.
Letting every slice expire would lift the bound on memory for a slow local disk too.

**Cost.** Up to 64 tasks with expired slices run beside the current one. Beyond that, reads wait as before. Each stalled read still holds the slice for 100 ms.

**Tests.** `TestStalledArchiveReadDoesNotKeepItsSlice`, `TestStalledRemoteReadsPassOnTheirSlicesUpToALimit`.

## F512: a current position did not resume

**Cause.** A position has the checksum of each sender's last record, and that of a quiet sender is in the archive. A member then asks its peers, but a follower asked nobody.

**Fix.** A follower asks its upstream, with the code that members use. The link must match the follower's index. Test: `TestFollowerResumesAPositionWhoseRecordsAreInAFailedBucket`.

**A verified subscription** fetched the link of each checksum, and so waited for its node's archive. Its position now has `links`: the height and digest of each sender's last passed link.
It resumes there if that is the attested head, or if the next proven link names it. Otherwise it compares the checksum as before.

| Option | Why not |
| --- | --- |
| Skip the link if the sequence is the attested head's | A checksum is of the record, and the attested digest of the link, so an unmarked rollback would pass. |
| Put the digest into the checksum's object | A node's progress line sets that object, and could name any link. |
| Let the node relay its peers' links | Every follower's replay would then load the peers, and no longer leave the node. |

**Cost.** About 120 bytes for each sender in a cursor file, which 97a26c95 refuses as an unknown member. An earlier position, one inside a batch, or one of a sender with a declared loss in that epoch still needs the record.

Tests: `TestVerifiedSubscriptionResumesAPositionWhoseRecordsAreInAFailedBucket`, `TestVerifiedFeedComparesTheChecksumIfItsSavedLinkIsRefuted`.
