# F514: the streams of a dead host keep their slots

**Found** by a model-run tester. A host with 300 subscribers of a quiet topic lost its network. When they reconnected from another address, 88 got 429 for 846 s. After a clean close, all connected at once.

**Cause.** A stream has no write deadline, and counts as stalled only while a write blocks (`internal/api/connection.go`). Progress lines need many minutes to fill the 64 KiB of `TCP_NOTSENT_LOWAT`. By reading, the slots of followers behave the same.

**Fix.** When streams or followers are at their limit, the pool asks the kernel about each holder (`TCP_INFO`). One that is retransmitting, or has unanswered probes, has stalled since its last acknowledgment.
It costs nothing below the limit. `TCP_USER_TIMEOUT` would also end a live reader whose window stays closed, which may pause while slots are free. Other systems than Linux keep the old behavior.

**Test.** `TestStreamsOfADeadHostYieldTheirSlots`. A socket filter drops each packet for its subscribers.
