# K30: a paused relay stalls the group for over 100 ms

**Found by** the project's own runs of the harness.

**Closed** by two phases, a lower limit for one cycle and [a cheaper change](witnesses.md#the-cost-of-a-change). The figures below precede those.

**Measured** at 61 nodes on an otherwise idle machine with 32 cores, with `babad68` and `84cf6bb` in turn. The limit is 100 ms.

| Scenario | Commit | Longest stall, ms | p50, ms |
| --- | --- | --- | --- |
| `relay-paused` | `babad68` | **130**, 72, 80 | 74, 63, 64 |
| | `84cf6bb` | 90, 70, 72 | 71, 60, 58 |
| `relay-slowed` | `babad68` | 93, **109**, 98 | 85, 74, 74 |
| | `84cf6bb` | 95, 93, 96 | 75, 68, 68 |

In the first pair, the processors waited 70 and 94 s for their host, and in the others under 6 s. The nodes took 20 to 23 cores. A stall is 1.1 to 1.8 times the p50 of its run, since a change of relay
is a timeout and a few cycles. So the limit holds only while the machine keeps a cycle short, and the corrections have taken some of its slack. Shorter cycles are speed work.

**Test.** `TestPausedRelayStallsBusyHostsForAtMost100ms`, and `TestPausedRelayCostsOneChangeAndAShortStall`.
