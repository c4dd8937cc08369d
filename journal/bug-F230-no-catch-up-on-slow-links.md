# F230: on slow links a restarted node never catches up

**Found by** a model-run tester. With 13 members on links of 1 MB/s, the lag of a node that had been down for 20 s grew without bound. With 4 members at 400 kB/s and a second
node down, the group published nothing for over 90 s, on idle links.

**Cause.** A supplier with slow links answered one fetch of a peer in `n` spread times, whatever its size, and dropped the others. The fetcher took the drops for a slow downlink,
so each of those replies had 32 KiB. A dropped fetch also blocked its source for 5 s.

**Fix.** A supplier keeps each peer's latest fetch until its uplink has capacity, also while it awaits a measurement. Replies are charged by their bytes, and share a third of the uplink
by max-min fairness. That is about what `f` faulty peers could take before. A reply is limited to what the links carry in 0.3 s, and the next waits as long again. A waiting fetch omits
the links that its peer has announced since.

**The same mistake elsewhere.** The backfill, which also serves a start from a checkpoint, and the repair always asked for 1 MiB, and asked the next peer after 0.1 s and 0.25 s.
The copies filled a slow downlink. Both now use the catch-up's rule for the size, from 32 KiB upward. The backfill's timeout follows the time since the replying peer was asked.

| Case | Before | After |
| --- | --- | --- |
| 13 members at 1 MB/s, one down for 20 s | Behind after 90 s (the tester's runs) | Ready after 20 and 25 s |
| 4 members at 400 kB/s, one down for 40 s, then another | Stopped after 90 s | Publishing after 30 s, twice |
| 7 members, one at 400 kB/s with a damaged archive | Not ready, and still damaged after 70 s | Repaired after 25 s, and ready in most polls until then |
| 7 members at 400 kB/s, one starts from a checkpoint | Ready in 70 of 140 polls (with only the supplier's fix) | Ready in 136 of 140 |
| 13 members, one at 400 kB/s lacks 8 MB and a roster change | Not ready after 140 s and 57 MB (a second model-run tester's runs) | Ready after 30 s and 11.5 MB |
| The same at 1 MB/s with 15 MB | Ready after 81 and 85 s, and 80 and 84 MB (that tester's runs) | Ready after 20 s and 18.4 MB |

**Tests.** `TestCatchUpFromPeersWithSlowLinksFollowsTheirRate` in `sim`, `fetch_queue_test.go` in `catchup`, and `reply_size_test.go` in `node`.
`TestSlowLinksCarryOneReplyInEachSpreadTime` asserted the faulty rule, and the tests of the queue replace it.

**Cost.** A backfill or a repair needs five replies to reach the full size. In seven runs of `low-bandwidth.toml` with 13 nodes on a shared machine, the longest stall was 438 to 1,010 ms with
0 to 9 changes of relay. Six runs without the fix had 514 to 638 ms and 1 to 4. It was not run with 61 nodes.

**Not changed.** Replies outside the engine, such as those of a backfill, count only against the supplier's fixed rates. The fragments of a long run keep their 1 MiB and their timeout of 8 s.
