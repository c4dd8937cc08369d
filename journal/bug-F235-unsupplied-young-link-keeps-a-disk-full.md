# F235: a damaged young link that no peer supplies keeps a disk full

**Found by** a second reading of the changed tests. It is open.

**How it shows.** The test of [F212](bug-F212-damaged-link-kept-a-disk-full.md) had no peer. Its fix fetches the damaged link, and gave the test a peer. Without one, the recovery still fails for lack of space.

**Cause.** The old links' blocks can hold shared records to which the unreadable link refers, so they stay until a peer supplies it.

**Options.** F212 rejected skipping the link, which could free shared records of the only copy after a transient read error. No other fix was tried. More space, or a peer with the link, ends the wait.

**Test.** The last case of `TestRetentionFreesAFullDiskWithADamagedYoungLink` in `internal/store`, expected to fail.
