# F746: `latest_per_key` returned old records after a failed sync

Found by a tester, on four real nodes, one of which got EIO for each sync of its archive after 200 ms. It was not seen at 97a26c95.

**How it showed.** Searches answered 200 with an earlier record for up to 700 of 900 keys. That happened in 1 of 2 runs, and with `allow_stale`
in 2 of 2, about 40 times in 1,000 searches. With the delay alone, all answers were right. After the fix, so were 3,100.

**Cause.** A search copies the series of the memtables once, and reads the runs at each step, since entries move only from the first to the second.
A checkpoint writes its run before it syncs the archive. After the failure, [F530's replay](bug-F530-failed-checkpoint-refuses-reads.md) serves the reads,
and has those entries in its memtable again. A search that had started in between found them in neither. By reading, a recovery that cannot write has the same effect.

**Fix.** A step in another archive than the last copies the memtables again, and lists the topics again. The keys that are complete stay so.

| Option | Why not |
| --- | --- |
| Start the search again, as after a rebuild | On a failing or full disk a recovery replaces the archive each second, so a long search would never end. |
| Keep the first archive open | A recovery overwrites its unsynced bytes. |

**Test.** `TestLatestPerKeyFindsEveryKeyIfACheckpointFailsBetweenItsSteps`.

## Review of three rewritten tests

- `TestLatestPerKeyWithAPrefixLoadsABoundedNumberOfTopics` called only the listing, with a bound of its own. It now runs the search's preparation and steps again.
- `TestMissedEpochKeepsNoPreallocatedLog` measured with the product's `GetAllocatedSize`. It now reads the block count itself, and fails without `FreeUnusedBlocks`.
- `TestAncestryMemoryDoesNotGrowWithTheRemovedLinks` is as strict as before.
