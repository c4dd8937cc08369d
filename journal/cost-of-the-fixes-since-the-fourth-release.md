# What the fixes of F401 to F576 cost the main job

61 nodes at 3,000 bulletins/s on one virtual machine with 32 cores of an AMD EPYC, in turn with `97a26c95`. Times are in ms. *Wait* is the time for which other tenants kept the processors waiting, as a share of the time used.
The fix that should cost most is [K80's query before each vote](bug-K80-common-freeze.md).

## `wipe`, 40 s, at `7d80f2c1`

| Pair | Wait, old / new | p50, old / new | p99, old / new | Cores, old / new |
| --- | --- | --- | --- | --- |
| 1 | 7% / 4% | 47 / 44 | 721 / 310 | 21.5 / 21.9 |
| 2 | 3% / 3% | 39 / 42 | 792 / 225 | 21.8 / 22.2 |
| 3 | 0% / 0% | 35 / 37 | 291 / 188 | 22.4 / 22.6 |

All six runs passed. So the fixes cost about 2 ms in the median, and 1 to 2% of the nodes' processor time. The lower p99 may be [F451's fix](bug-F451-contradiction-starves-catch-up.md), since vouched links no longer wait for a search; that was not traced.

One further run of the new code shared its machine with other loads, got 10 cores, and failed `availability` with 1,956 refusals. No answer was wrong.
On that machine `restore`, `kill-all`, `power-loss`, `steady` (p99 53) and `byzantine-mixed` (p99 102) each passed once.

## `steady` and `byzantine-mixed`, 15 s

The host was too busy to show a difference. Each cell has the p99 of three runs.

| New commit | Wait, old | Wait, new | `steady`, old | `steady`, new | Mixed, old | Mixed, new |
| --- | --- | --- | --- | --- | --- | --- |
| `b06fd935` | 35%, 50%, 5% | 40%, 15%, 1% | 195, 819, 84 | 277, 143, 67 | 379, 457, 101 | 185, 128, 93 |
| `51a3480e` | 20%, 29%, 14% | 26%, 8%, 10% | 154, 234, 73 | 324, 87, 172 | 175, 335, 85 | 385, 144, 119 |

In the second series, `byzantine-alternate-stamps` had refusals in all three runs of both versions, and the second run of the old `steady` failed. Their reports were not kept.

## Not timed

Reads of the archive, the API's count of header lines, retried ids, the traces of retired keys, and `--exec`.

## A restore that seemed to hang

The check of F405 that injects read errors with `strace` sometimes left a restored group unready. The traced node had exited at its start: each traced read of the counter took 55 to 80 µs, above the 50 µs that the node requires.
With the tracer on the node's processor, that check fails on `97a26c95` and passes on `7d80f2c1`, twice each.
