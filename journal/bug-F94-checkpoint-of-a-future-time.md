# F94: new exports are "complete through" tomorrow

**Found by** a model-run tester of the operator's tools. All sources were a day ahead, were repaired, and the nodes restarted with `ignore_archived_time`.
Exports then used the checkpoint of the wrong time, and no new one was collected.

**Cause.** Nothing compared a checkpoint with trusted time, or with the bulletins that follow it.

**Fix, while its time lies ahead.** A checkpoint's `earliest` precedes its signatures, so one that lies ahead of trusted time is false. A node adopts none from a peer, serves none, and deletes its own
as soon as it has time. It reads the time after the checkpoint, so a delay cannot make a true one look false.
The date up to which a node has fetched past checkpoints had the same fault, and starts again if it lies ahead.

**Fix, once its time has passed.** A node that was stopped until then keeps the checkpoint, and a faulty member can keep a copy. This was first recorded as something that a node cannot know, which was wrong:
the checkpoint misleads only if the group delivered a bulletin in between, and that bulletin's confirmation certificate contradicts it. Before an export ends at a checkpoint, the node looks for an
uncovered batch, in that epoch or a later one, that a quorum confirmed before `earliest`. If there is one, it takes the next checkpoint or collects a new one. If it cannot read the candidates, `prove_complete` is refused.

| Option | Why not |
| --- | --- |
| Tie the deletion to `ignore_archived_time` | It misses a group that signed a checkpoint, but stamped no bulletin, under the wrong time. |
| Check only each sender's next link | That one can have the wrong time too. |
| Compare stamps | A true checkpoint omits a bulletin that is released late. |
| Check in every search, also the background one | A node that has not fetched its history yet would pass those days without their checkpoints. |

**Limits.** With `allow_stale`, a node that is behind may lack every contradicting bulletin. Its state is then the same as after a day in which the group delivered nothing and signed truly, so no rule separates the two.

**Tests.** `TestCheckpointOfAFutureTimeIsNeitherServedNorKept` in `internal/node`, `TestMemberDiscardsAndRefusesACheckpointOfAFutureTime` in `internal/checkpoint`, and
`TestExportSkipsAFalseCheckpointWhoseTimeHasPassed` in `internal/api`. The last replaces a test of `checkpoint.Member`, which has no access to the history.
On real processes with sources 40 s ahead, a node that was stopped until then exported a falsely complete file before the fix, and a complete one after it.

**Cost.** A node that believes a time in the past deletes its later checkpoints. That needs more than `f` wrong sources, and without the setting reaches back only to the archive's last stamp.
An export makes one index lookup for each sender, searches the time index from the checkpoint on, and reads the links that were in flight at it.

## Only an opening entry contradicts the checkpoint

If the group delivered no bulletin between the repair and the checkpoint's time, the export omitted only bulletins with wrong stamps after its period. The opening entries of the restarts show that fault.

**Fix.** The search starts at the first uncovered height, and takes opening entries too. That alone failed behind 1,000 links with wrong stamps, where the search uses the time index, so that index now has one entry for each opening entry.

**Test.** `TestExportSkipsAFalseCheckpointThatOmitsOnlyAnOpeningEntry` in `internal/api`, with and without those links.

**Cost.** A second index lookup for each sender. `prove_complete` is also refused while an uncovered opening entry in the search is unreadable, or a sender's first uncovered link is not fetched. The index format is unchanged.

**Open.** An index that an earlier release wrote lacks those entries until it is rebuilt. There the search is sure to find an opening entry only among the 256 links from the first uncovered one
(`TestUncoveredOpeningIsFoundInAnIndexOfAnEarlierRelease` in `internal/store`, expected to fail).

| Option | Why not |
| --- | --- |
| Read all later rows | Each export of a past day would read 62 bytes for every link since. |
| Bisect each chain by incarnation | Rows have no incarnation, so it reads links of all later periods from `archive_dir`, and one unreadable link there would refuse every earlier export. |
| Rebuild the index at the upgrade | Every member would read its whole history again, and refuse reads meanwhile. |

## Later

[The migration](migration.md) now adds those entries from the rows.
