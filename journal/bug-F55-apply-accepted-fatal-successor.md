# F55: apply accepted successors that stop the group

**Found by** an independent model-run check, on unchanged processes.

**How it showed.** A successor lowered `max_reading_width` below the sources' width, or lowered `f` while one source had failed. The group lost its time, and
could adopt no correction.

**Cause.** `apply` checked only that nodes run.

**Fix.** `n-f` members of the successor must be able to vote and give time. A staying member is judged by its heartbeat and the verdict on its source. A waiting
host reports its disk and a reading of its source, which must agree with trusted time. A lowered `max_reading_width` must be twice the width of their readings,
and a lowered `block_lifetime` or `max_stamp_width` four times the width of trusted time plus a round trip plus a sync.

**Options.** The first version refused for a moment after all nodes had become ready, since their heartbeats still said `catching_up`. `apply` now repeats the
check for a block lifetime, and for at least 2 s.

**Tests.** `TestSuccessorThatWouldStopTheGroupIsRefused` and `TestLoweredLifetimeMustCoverAVote` in `internal/node`.

**Cost.** Such a refusal takes 2 s. A faulty opener of time rounds can delay a change that lowers `max_reading_width`, and no other.
