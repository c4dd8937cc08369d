# The round of a block, and what the simulator found in the two-phase engine

A relay picks a block's round before it knows when the voters will hold the block. Too early, and the fresh links are sent again.
Too late, and every voter waits. All figures are simulated time.

| Problem | Evidence | Change |
| --- | --- | --- |
| The round was chosen for the size of the queue, before the draft. | At 1 MB/s, a block of 533 bytes waited 1.5 s. | The links are stamped again after the draft. Size classes start at 2 KiB. |
| Only the last two blocks gave samples, so overlapping ones gave none. | Three sites: p50 125 ms. | Samples of all blocks in flight: 84 ms. |
| A sender's link waits for its parent's certificate, and got four batches a turn. | The same test. | One turn for all blocks in flight: 69 ms. |
| One sample of a stall decided a size class. | 33 ms of waiting after a change of relay. | A class needs two samples. |
| The pacer took the wait for the round as congestion. | After a drop to 1 MB/s, one seed had a batch wait 11 s. | It subtracts that wait: at most 6 s in eight seeds. Three phases took 2 to 3.8 s. |
| The election took the wait for a wide clock as a slow relay. | Honest relays were replaced under plain load. | Its floor includes the width. |
| Honest misses used up the restamps that voters allow. | A sender stalled for 9 s. | A delivery restores them. |
| Faulty relays in a row raised the timeout, and with it the time for which a lock is young. | No member could finish a link, and all stopped being current. | That time has no backoff. |
| The previous relay's hidden locks paused the echoes. | One silent relay added 145 ms. | The first replacement is free: 96 ms. No step competes with a fresh link: 95 ms, and 68 to 81 ms over eight seeds with all changes. |

A wrong guess: the p99 of 400 ms at three sites was not the predictor. Members that have just started hold their deliveries, and
under load each survey takes 300 ms. Three phases were slow enough to start that they missed this ([K142](bug-K142-load-at-a-cold-start-is-held.md)). Once all members are current,
p50 / p99 are 61 / 78 ms, against 97 / 111 ms.

## A lower cap on the effect of past stalls

A trace of `byzantine-mixed` at 61 nodes showed waits of 6 to 10 ms in every cycle for 0.6 s after a change of relay, and of 12 to 19 ms in the retry after a missed stamp.
Replayed on five traces, a cap of the median plus half a window lowered the mean cost of three cycles by up to 3 ms. With real processes on a quiet host, in turn, the p99 was
96, 87, 78 and 84 ms against 203, 73, 101 and 76, which shows no gain. One simulated test of bulk senders on slow links failed with it, so it was not kept.
