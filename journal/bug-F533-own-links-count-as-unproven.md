# F533: a member refuses its own confirmed records after a change of keys

Found by the harness's rule `durability`, in 5 of 6 runs of `roster-members-down`. It was a regression of [K305's fix](bug-K305-stored-links-of-members.md), and never released.

**Cause.** A member that had missed the end of an epoch had short chains, and all short chains counted as unproven once the keys were retired. But it had delivered those links while the epoch was its current one.

**Fix.** The process that creates the next epoch's store first records that the stored chains need no proof. Only a directory in which an earlier release knew the closing lacks that record.
Links that retired keys forge for a node that does not know the closing stay an assumption (K8).

**Cost.** One small synced file at each change of epoch.

**Tests.** `TestChainThatWasDeliveredBeforeTheClosingNeedsNoProof`. The two tests of K305 now remove that file, as a directory of an earlier release lacks it, and keep their assertions.
