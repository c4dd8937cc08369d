# F436: a read error counted as a fork

**Found** by a model-run check. A follower with links beyond a restore started while an archive file was missing, and its streams skipped retained bulletins for good. A left-out member reported `history_conflict`, also when it had only skipped that link.

**Cause.** A chain that is longer than the closing's was compared with it at every start, and any error meant "another branch". Reads dropped the records of such a chain, and moved their cursors.

**Fix.** The comparison has three results: equal, forked and unverified (`history/chain_verification.go`). No read serves or skips a chain of the last two kinds: it fails, and a stream waits.
An unverified chain is no conflict, and is compared again until its link is readable or repaired. An equal one is recorded in `verified-heads`, so later starts read no link.
A retained head that a start from a checkpoint has skipped needs no comparison, since the links up to it come from the peers.
The skipped links above it count as lost, or that node would ask for them forever.

| Option | Why not |
| --- | --- |
| Serve an unverified chain | It may be a discarded branch. |
| Wait, without the file | Every start with an unmounted `archive_dir` would be unready, for as long as the node keeps that epoch. |

**Cost.** One optional file, which earlier releases ignore. A node that has never been able to read the link is not ready until it can.

**Tests.** `internal/history/chain_verification_test.go`. `TestDeliveredChainThatTheClosingContradictsIsNotServed` required that reads skip a forked chain without an error, and now requires the error.
