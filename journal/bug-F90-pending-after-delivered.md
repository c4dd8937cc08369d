# F90: `/v1/outcome` said `pending` for an id that it had called `delivered`

**Found by** an independent model-run test, on unchanged processes.

**How it showed.** A node had started from a checkpoint. While a client retried a skipped id, and always got 200, the outcome of that id was often `pending`.

**Cause.** The handler did not look up the skipped bulletins while a request with the id was in progress.

**Fix.** It looks them up before it answers `pending`, and refuses if that fails. A node that had lost its disk and not caught up gave the same answer during a retry.
It now answers 503 `catching_up` until it has its own stream.

**Tests.** `TestOutcomeIsDroppedOnlyIfCurrentAndSettled` in `internal/api`, and `TestWipedNodeDoesNotCallTheRetryOfADeliveredIDPending` in `internal/node`. The finder's script had 10 such answers of 5,808 before the fix, and none of 6,603 after it.

**Cost.** Until the node has its own skipped links, `pending` needs a round trip to the peers.
