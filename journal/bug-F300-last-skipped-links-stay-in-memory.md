# F300: fetched skipped links stay in memory while another sender has a gap

**Found by** a model-run tester, on unchanged processes.

**How it showed.** A member published a batch of 100 bulletins of 8 kB, so that several links shared one certificate, and a start from a checkpoint fell among them.

- After the runbook for a backup with a gap and one rolling restart, no member served 16 of the 100, although the kept backup had had them all. Their retries got 201 and new sequences.
- All members replaced their disks in turn with `fetch_history = false`. After a clean restart, 16 to 56 of each sender's 100 retries got 201.

**Cause.** A stored chain had to end with a certificate. For a last skipped link without one, the fetch appended copies of the links above the base to the older store.
Those copies must have ordinals above the base, so it did that only once no sender had a gap. Until then the links stayed in memory, where no read and no peer could reach them.
[F15](bug-F15-skipped-ids-count-as-new.md) chose that, and relied on a peer to supply them again after each restart.

**Fix.** A chain of the older store may end without a certificate at the height of the base, in a commit and in the replay of the log. The fetch accepts that link only if the delivered link
above the base extends it, which proves it, and a faulty peer gains nothing. Proofs, exports and replies to peers already continued in the parent store. No copies are appended any more, which also
keeps their bulletins out of a second archive file. Older stores that have such copies are read as before.

The review of release times and the planning of an archive file had used the copies, and now read the parent's links. Otherwise a peer could replace a prompt release time with a late one.
`Close` releases the parent's `archiveMutex` before it closes the older store, which may be waiting for such a read. That deadlock was found by reading, and `TestCloseDoesNotBlockTheOlderStoresReadOfAParentLink` fails without that change.

**Options.** Appending the copies at once would hide links that are fetched later, since ordinals below the base are limited. A side file for the last links would be durable, but each kind of read would need a second path.

**Tests.** `TestLastSkippedLinksAreDurableWhileAnotherSenderHasAGap` and `TestArchiveFilesOfRunsAcrossTheBaseHaveAllReleaseTimes` in `internal/store` fail without the fix.
`TestReviewComparesTheLastSkippedLinkWithTheCertificateAboveTheBase` fails without the change of the review.
`TestArchiveFilesOfLongRunsAcrossTheBaseHaveAllReleaseTimes` fails without that of the planning.
Each of the tester's two scripts failed in 1 of 1 runs before the fix, and passed in 3 of 3 after it.

**Cost.** The older store's log can have a chain without a last certificate, which an earlier release would drop in a replay. Downgrades were already unsupported.
The archive file with such a link can be written only while the parent's links up to the next certificate are readable.
