# F425: streams served given-up bulletins from the line cache

**Found** by a model-run check. After a restore of the group, a follower or a left-out member that had kept running answered 410 for a lost bulletin, and still streamed it as live.

**Cause.** The key of a cached line was the filter and the cursor. The result of a read also depends on the gaps, which a later epoch changes.

**Fix.** Each epoch's part has a revision, which rises after its end or the verdict on one of its chains has changed. The stream reads it before the records, and it is in the key.
A record is now excluded by the retained heads themselves. Before, a second list followed them, and was updated only after the next epoch was visible.

| Option | Why not |
| --- | --- |
| Clear the cache when an epoch closes | A read that began before would insert its lines afterwards. |
| The number of epochs in the key | It rose before the exclusions did, and a verdict changes without it. |

**Cost.** One atomic load for each read of a stream. Each change of epoch makes the cached lines of the closed ones unreachable.

**Test.** `TestStreamHasNoCachedLineOfALostBulletin`.
