# F322: the reports of a closing pause honest peers

**Found by** the scenario `roster-crash-and-wipe`, which had [709 refusals](bug-K26-honest-relays-replaced.md). Its first two changes paused publishing for 2.0 to 5.5 s, against 1.0 to 1.5 at `84cf6bb`.

**Trace.** The first guess was the changes of relay before the members became ready. But the logs put the extra time between the seal and the adoption, and 19 members showed no clear difference.
A build that printed each ballot at 61 members showed one pattern in all six slow runs of nine. In one ballot 33 to 40 of the 41 running members committed.
In the following ones some members counted fewer than 41 participants, for 0.75 s, and once the adoption took 3.6 s.

**Cause.** A member that misses the prepare certificate requests the report of each peer that has it. A report of 31 kB was charged as 980 signature checks, or 15 ms, although the decoder had cached
its successor and checked only 41. Since `0a392f8`, the bursts of all peers share one core. So these reports got honest peers paused, and with `f` members down one paused peer fails a ballot.
Proposals and rejoin answers carry the same report.

**Fix.** The decoder counts the checks that it makes, and the peer pays for those. A faulty member can still empty the cache with other successors. The next honest report then costs what each did before.

**Test.** `TestOnlyAFloodOfReportsPausesAPeer` in `internal/node`. Without the fix, a peer is paused after its second report.

**Result.** Three runs each of the unchanged scenario, in turn, on an otherwise idle 32-core machine:

| Commit | Seal to adoption, median node | Pause of the first two changes | Refusals |
| --- | --- | --- | --- |
| With the fix | 0.08 to 0.32 s | 1.7 to 2.0 s | 0, 0, 0 |
| `84cf6bb` | 0.12 to 0.41 s | 1.1 to 1.7 s | 1,460, 0, 5,545 |

About half of the remaining difference lies between the adoption and the start of the next epoch: 0.27 to 0.38 s against 0.12 to 0.21.

**Cost.** A flood of reports now gets its whole budget of half a core. A model-run tester measured 14 to 38% of a core with two flooding members of seven, against 6% before. The closing took equally long.
