# F283: an unreadable successor counts as agreement

**Found by** a model-run tester. A node fetched its skipped history from a member that a restore had left out, while `archive_dir` was unavailable.
It joined the two branches, stayed ready, and served discarded bulletins until its next start.

**Cause.** The fix for [F242](bug-F242-discarded-branch-fetched-as-history.md) compares the last skipped link with the one above it, which retention had moved. It took the read error for agreement, and so did the single check after a start.

**Fix.** The store takes none of a sender's links from a reply that reaches the skipped height, until it has read the link above. A complete chain that an earlier build has stored is checked
at each fetch until that succeeds, and is compared with the peers meanwhile.

**Test.** `TestUnreadableSuccessorProvesNoOlderChain` in `internal/store` fails without the fix. The tester's script showed the bug before the fix, and 503 after it.

**Cost.** The history fetch does not finish while that link is unreadable, and makes one attempt a second.
