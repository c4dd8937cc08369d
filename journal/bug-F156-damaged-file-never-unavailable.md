# F156: a damaged archive file that no peer had blocked every removal

**Found by** a model-run tester of the storage fixes. The fix of F143 caused it.

**How it showed.** With the same bulletins damaged at each staying member, none reported `history_unavailable`, and `apply` refused for good, also with `accept-history-loss`.

**Cause.** Each attempt cleared the previous failure after a listing without gaps. During its fetch the store then did not count as waiting for peers, which restarted the minute.

**Fix.** The listing clears the failure only if no file is known to be unreadable.

**Tests.** `TestRepairOfDamagedFileWaitsForPeersDuringEachFetch` in `internal/store`.

**Cost.** None.
