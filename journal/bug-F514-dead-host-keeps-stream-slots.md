# F514: the streams of a dead host keep their slots

**Open. Found** by a model-run tester. A host with 300 subscribers of a quiet topic lost its network. When they reconnected from another address, 88 got 429 for 846 s. After a clean close, all connected at once.

**Cause.** A stream has no write deadline, and counts as stalled only while a write blocks (`internal/api/connection.go`). Progress lines need many minutes to fill the 64 KiB of `TCP_NOTSENT_LOWAT`. By reading, the slots of followers behave the same.

**Direction.** Count unacknowledged bytes as a stall, or set `TCP_USER_TIMEOUT`. That option also ends a live reader whose window stays closed, which may now pause while slots are free.

**Test.** `TestStreamsOfADeadHostYieldTheirSlots` is marked. A socket filter drops each packet for its subscribers.
