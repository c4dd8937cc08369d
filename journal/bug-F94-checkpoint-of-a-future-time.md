# F94: new exports are "complete through" tomorrow

**Found by** a model-run tester of the operator's tools. All sources were a day ahead, were repaired, and the nodes restarted with `ignore_archived_time`.
Exports then used the checkpoint of the wrong time, and no new one was collected.

**Cause.** Nothing compared a checkpoint with trusted time.

**Fix.** A checkpoint's `earliest` precedes its signatures, so one that lies ahead of trusted time is false. A node adopts none from a peer, serves none, and deletes its own
as soon as it has time. It reads the time after the checkpoint, so a delay cannot make a true one look false.
The date up to which a node has fetched past checkpoints had the same fault, and starts again if it lies ahead.

**Options.** Skipping such a checkpoint is not enough: once true time passes it, it looks valid and still omits a day. Tying the deletion to `ignore_archived_time` would miss a
group that signed a checkpoint, but stamped no bulletin, under the wrong time.

**Limit.** A node that has no trusted time until true time passes the checkpoint cannot know, and a faulty member can keep a copy. A quorum did sign it, outside the fault bound.
`TestMemberDiscardsAFalseCheckpointWhoseTimeHasPassed` in `internal/checkpoint` shows the first case, and is expected to fail.

**Tests.** `TestCheckpointOfAFutureTimeIsNeitherServedNorKept` in `internal/node`, and `TestMemberDiscardsAndRefusesACheckpointOfAFutureTime` in `internal/checkpoint`.

**Cost.** A node that believes a time in the past deletes its later checkpoints. That needs more than `f` wrong sources, and without the setting reaches back only to the archive's last stamp.
