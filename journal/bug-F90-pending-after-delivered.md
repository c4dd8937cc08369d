# F90: `/v1/outcome` said `pending` for an id that it had called `delivered`

**Found by** an independent model-run test, on unchanged processes.

**How it showed.** A node had started from a checkpoint. While a client retried a skipped id, and always got 200, the outcome of that id was often `pending`.

**Cause.** The handler did not look up the skipped bulletins while a request with the id was in progress.

**Fix.** It looks them up before it answers `pending`, and refuses if that fails.

**Test.** `TestOutcomeIsDroppedOnlyIfCurrentAndSettled` in `internal/api`. The finder's script had 10 such answers of 5,808 before the fix, and none of 6,603 after it.

**Cost.** Until the node has its own skipped links, `pending` needs a round trip to the peers.

**Not covered**, by reading: a node that has lost its disk and has not caught up yet can still answer `pending` during a retry. It cannot know the id then.
