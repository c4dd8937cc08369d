# F212: one damaged young link kept a disk full

**Found by** a model-run tester of the fixes of F97 and F196.

**How it showed.** A full `data_dir` of 84cf6bb had 1,500 old bulletins and 400 young ones, of which one was damaged. After the upgrade with retention all 62 MB stayed, although three peers had the link.

**Causes.** A repair needs a recovery, which needs space. The copy failed at the damaged link, so the old links got no cut of their own. After such a cut, the search for
the shared records that young links refer to would also have waited for the repair.

**Fix.** On a full disk the copy fetches a damaged link from the peers, as the restore of an archive file does. The search for shared
records skips a damaged link that it can read from an archive file. The old links get their cut even if a younger one cannot be copied.

The first version also took the intact links after the damaged one from the peer's reply, and counted the file as reviewed. A faulty
supplier could so have replaced the node's own confirmations. The copy now prefers each readable local link, and a file with a fetched
link is reviewed after the recovery.

With that fix, one of six runs on real processes still kept its disk full for over 100 s. Each recovery succeeded within the existing
files, and the repair then failed the new writer. Retention needed a working writer or none, and had neither. It now discards a writer
that has failed on a full disk. The review in memory outlasts a recovery, and a split whose checkpoint has failed is tried again.
Ten of ten runs then shrank the archive files of 54 MB, and served the sampled proofs.

**Options.** Skipping every damaged link could free shared records of the only copy after a transient read error.

**Tests.** The four of `internal/store/full_disk_damage_test.go`, first `TestRetentionFreesAFullDiskWithADamagedYoungLink`.

**Cost.** One fetch for each run of damaged links. [F235](bug-F235-unsupplied-young-link-keeps-a-disk-full.md) covers a link that no peer supplies.
