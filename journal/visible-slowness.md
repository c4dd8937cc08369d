# The cause of slowness

**Problem.** With three of seven nodes paused 90% of the time, the median latency rose from 8 to 117 ms, and the status said "No problems".

| Option | Outcome |
| --- | --- |
| Report `Load` as it is | Rejected. It is a decaying maximum, so one pause would be reported. It omits long pauses, and its `SyncTime` decays only with writes, so an idle node would report one slow write for good. |
| A new service state in the heartbeat | Rejected. Each change is n² heartbeats, and every state but `serving` lowers the fault margin. |
| Each peer's vote delay | Rejected. Only the relay sees votes, and the measurement would be on its path for each vote. |
| A fixed limit for round trips | Rejected. It reports every distant member, and misses a peer's slow disk. |
| Medians of periodic samples, with the sender's own in each pong | Chosen. It adds 8 bytes to a pong, no message and no timer. |

The loop that reports the service state samples `Load.ProcessorDelay`, its own lateness and the duration of the last write or disk probe.
The threshold is the engine's tick interval, at which a member already counts itself busy. A commit gains two histogram observations, and reads no further clock.

**Limits.** A link that is constantly slow looks like distance. A node of a large group has the delays only of the peers with which it exchanges pings.

**Measured** with `quorate dev` on a shared 32-core host. Three of seven nodes were paused for 90 ms of each 100, and then for 900 ms of each 1,000.
They reported processor delays of 78 and 751 ms, only they were named as slow, and the report had ended 16 s after the pauses.
Groups of 7 and 61 nodes at about 1,000 bulletins/s reported no slowness, with processor delays near 1 ms.
