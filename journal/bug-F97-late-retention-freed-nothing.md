# F97: retention that was set later freed nothing for a whole local_retention

**Found by** a model-run tester of the operator's procedures, on unchanged processes.

**How it showed.** A node with an old history got `archive_dir` and `local_retention`. Its old bulletins were copied, and stayed local for the whole
`local_retention`.

**Cause.** Links are removed from one cut to the next, and a node without retention made no cuts. The first one covered everything, with the age of its newest
link.

**Fix.** Without retention, a node cuts its archive each time that it has grown by a sixteenth, and by at least 256 MiB. That much can stay too long.
The finder's script stores only 20 MB, so it ran with 290 MB, of which at most 40 may stay. A minimum of 16 MiB passed it unchanged, but split
every small store, on whose single file other checks rely.

**The history of an earlier release** has no cuts, and left only once its newest link had the age. The node now cuts in hindsight, once a quarter of the links before the first cut are old and the others would wait for more than a period.
The cut is at the first record of a young link. The ordinary removal checks the old links' files. It then reads the young links, keeps the shared records below the cut that they refer to, and frees the rest:
it deletes whole segments and punches holes into the others. That works on a full disk too.

**The first version of that was incomplete,** as another model-run tester found. It cut at the lowest offset that any young link refers to, so one shared digest kept everything after it, and it ignored a history below 256 MiB.
Its test had been eased to pass, by clearing the encoder's shared records; without that, 62% of the bytes stayed. The test has its original set-up and assertion again.
On real processes, all 13.8 MB of a history of 84cf6bb stayed before, and 0.7 MB stay now.

**Options.** Removing a long cut once half of it is old breaks the promise that nothing leaves before `local_retention`. Copying the young links forward needs the space that is short.

**Tests.** `TestRetentionThatIsSetLaterRemovesTheOldLinks`, which fails if those cuts are taken out, `TestRetentionRemovesTheOldLinksOfAnEarlierRelease`, `TestRetentionFreesTheOldBlocksOfASegment` on a real file system, and
`TestRetentionFreesAFullDiskOfAnEarlierRelease`. For shared records: `TestRetentionFreesTheOldBlocksAfterASharedRecord` and `TestRemovalOfASplitCutSurvivesACrashAtEachStep`.

**Cost.** More segment files: by calculation about 100 for 1 TB. The cuts in hindsight read a history about three times in all. A file system without holes frees only whole segments of 64 GiB.
Until the rest of that history has left, each start reads it once more in the background.
