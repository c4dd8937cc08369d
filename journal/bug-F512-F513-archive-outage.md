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

**Open: a verified subscription** still waits for the archive of its node, or takes another listed node. It fetches the link of each checksum from `/v1/evidence/links`.

| Option | Why not yet |
| --- | --- |
| Skip the link if the sequence is the attested head's | A checksum is of the record, and the attested digest of the link, so an unmarked rollback would pass. |
| Store the link's digest in the position | It changes the stored position, and helps no existing one. It is the next step. |
| Let the node relay its peers' links | Every follower's replay would then load the peers, and no longer leave the node. |

`TestVerifiedSubscriptionResumesAPositionWhoseRecordsAreInAFailedBucket` shows it.
