# F143: a repair that the node's own disk blocked counted as unavailable history

**Found by** a model-run tester of the storage fixes, by reading.

**How it showed.** With damage and an unmounted `archive_dir`, a node would report `history_unavailable` after a minute, and `apply` counted it as a holder.

**Cause.** Any minute without progress counted as one in which no peer had the links.

**Fix.** The minute runs only while every store is writable, no rebuild is due, and the only failure of `archive_dir` is a fetch. See also F144.

**Tests.** `TestRepairWaitsForPeersOnlyWithTheArchiveDirectory` in `internal/store` covers the condition, and `TestApplyGivesUpLostBulletinsOnlyWithTheOperatorsFile` its use in the node.

**Cost.** None.
