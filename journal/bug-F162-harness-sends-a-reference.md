# F162: a faulty member of the harness panics on its own repair

**Found by** a run of the harness: `byzantine-hide-by-opening` ended with exit code 2 at 61 nodes, because a faulty member had panicked. The product is not affected.

**Cause.** The harness unwraps a faulty relay's envelopes, and sends each member the message once. A reference has only the message's kind. It named a member that had not got that sequence, probably
the one that had just been wiped, so one byte was decoded as a block.

**Fix.** References are omitted.

**Test.** `TestReferenceIsNotSentAsAMessage` in `internal/harness/byzantine`.

**Cost.** None.
