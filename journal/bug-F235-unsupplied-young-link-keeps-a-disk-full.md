# F235: a damaged young link that no peer supplies keeps a disk full

**Found by** a second reading of the changed tests.

**How it showed.** The test of [F212](bug-F212-damaged-link-kept-a-disk-full.md) had no peer. Its fix fetches the damaged link, and gave the test a peer. Without one, the recovery still failed for lack of space.

**Causes.** The old links' blocks can hold shared records to which the unreadable link refers, so they stayed until a peer supplied it.
And the copy of a period read the first link of the next one to find its end, so damage there kept the intact period from being copied.

**Fix.** On a full disk the node scans the old records, and frees only the intact ones to which that link cannot refer: links, their own digests of a predecessor, and certificates that had expired
before its stamp. It keeps opening digests, unreadable bytes, and the certificates of the link's predecessor, in which format 3 locates that digest. The copy finds the end of a period from the rows.

**Rejected.** Skipping the link could free shared records of the only copy after a transient read error.

**Tests.** The last case of `TestRetentionFreesAFullDiskWithADamagedYoungLink`, and `TestFullDiskKeepsTheSharedRecordsOfALinkThatIsReadableAgain`, in `internal/store`.
The second fails without the rule for opening digests, for the expiry or for the predecessor. Neither case was run on separate processes.

**Cost.** One more read of the old records, during which no recovery starts. A few more blocks stay until the next cut is removed. [F274](bug-F274-damaged-row-keeps-a-disk-full.md) covers a link whose row is lost too.
