# F196: an upgrade with retention on a full disk freed nothing

**Found by** a model-run tester of the fix of F97.

**How it showed.** A node of 84cf6bb with a full `data_dir` was upgraded, and got `archive_dir` and `local_retention`. All 62 MB stayed, and so did `storage_unavailable`.

**Causes.** That release wrote no sync mark, so reads omit its last log frame until a recovery succeeds. No failed recovery replaced the archive that served those reads, so it never
got the new cut, for which the removal waits. A power loss can lead to the same state. A history with young links also met [F97](bug-F97-late-retention-freed-nothing.md).

**Fix.** When the manifest's cuts change, the archiver replays the synced frames again and serves reads from the result. If that replay fails, the earlier archive stays.

**Options.** Serving the last frame would show links that may not be durable. Removing without the cut would delete a segment in which the served archive has later links.

**Test.** `TestRetentionFreesAFullDiskWhoseLastLogFrameMayBeUnsynced`.

**Cost.** One more replay of the log for each cut that is made in that state.
