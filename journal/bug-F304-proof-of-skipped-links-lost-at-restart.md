# F304: a restart forgets that the skipped links are proven

**Found by** a model-run tester. A node that had fetched all its skipped links restarted while `archive_dir` was unmounted and fewer than `f+1` peers could answer. Every publish with a new id got 503 until the remount.

**Cause.** The fix of F282 kept the proven digests only in memory. Each start had to read the link above the base again, which retention had moved.

**Fix.** The fetch saves each proven digest as `proven-N` in the older store's directory. It counts only if the link above is unreadable, and only for a head with that digest, so a damaged file proves nothing.
Data of an earlier release gets the file at the first fetch that can read the link. Until then the peers answer.

**Test.** `TestUnreadableSuccessorProvesNoOlderChain` in `internal/store` has a new step that fails without the fix. Its later assertions now run after the file's removal, as on data of an earlier release.

**Cost.** One synced file of 32 bytes for each sender with skipped links.
