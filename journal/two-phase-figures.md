# Figures of the two-phase protocol on busy hosts

Problem: the final comparison with `837759b` ran on virtual machines (32 cores of an AMD EPYC without AVX-512 IFMA) whose hosts had other tenants.
[Performance](../docs/performance.md#one-machine) has the first two series. The second was repeated because of its host, and the repetition's host was busier.

Each cell has the seconds that the processors waited for the host, of the processor seconds used, in run order.

| Series | Two phases | `837759b` |
| --- | --- | --- |
| `5656f7a`: relays and other loads | 422 of 2,629; 526 of 2,715; 152 of 2,818 | 45 of 841; 238 of 753; 15 of 813 |
| `282c5d9` | 847 of 1,836; 38 of 2,190; 138 of 2,095 | 856 of 1,081; 368 of 1,079; 14 of 1,299 |
| `282c5d9`, repeated | 447 of 811; 268 of 935; 372 of 887 | 343 of 896; 283 of 946; 239 of 941 |

The repetition, with runs of 20 s and times in ms:

| Scenario | Version | p50 | p99 | Worst sender's p99 | Changes of relay | Interval width, p50 | Got 429, of 59,864 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `byzantine-mixed` | Two phases | 106, 64, 111 | 1,722, 1,191, 705 | 2,082, 1,283, 834 | 1, 1, 0 | 51, 32, 55 | 0, 0, 0 |
| | `837759b` | 443, 118, 232 | infinite, 478, 586 | infinite, 517, 695 | 11, 7, 10 | 91, 25, 46 | 607, 0, 0 |
| `steady` | Two phases | 178, 63, 78 | infinite, 313, 284 | infinite, 394, 314 | 4, 0, 0 | 82, 27, 33 | 924, 0, 0 |
| | `837759b` | 117, 122, 81 | 326, 456, 893 | 393, 527, 1,081 | 1, 1, 1 | 23, 24, 17 | 0, 0, 0 |

No run gave a wrong answer. The long tails were not traced.

Earlier commits had quieter hosts. The p99 of `steady` and of `byzantine-mixed` was 54 to 74 and 79 to 101 at `f04fa9c`, and 60 to 128 and 81 to 131 at `cff976a`.
These series cannot tell whether `282c5d9` is slower than those.

With the second release, `batch` at 15,000/s had a p99 of 284 to 581, and `low-bandwidth.toml` a longest stall of 374 to 889.

## A quiet host

A third series of the same product code met a quiet host, and [Performance](../docs/performance.md#one-machine) has it. It is no slower than `f04fa9c` beyond the noise.
A filter of the output cut off the last digit of one p99, which lay between 90 and 99 ms. It replaced these rows of the first series:

| Scenario | Version | p50 | p99 | Worst sender's p99 | Changes of relay | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| `steady`, 20 s | Today | 73, 34, 40 | 163, 58, 96 | 185, 79, 112 | 0, 0, 0 | 18 to 22 |
| | Third | 133, 112, 74 | 706, 211, 109 | 936, 251, 141 | 3, 1, 0 | 19 to 22 |
| `byzantine-mixed`, 20 s | Today | 160, 42, 69 | 354, 103, 198 | 413, 124, 227 | 0, 1, 2 | 12 to 16 |
| | Third | 97% refused, 332, 80 | infinite, 933, 147 | infinite, 1,440, 160 | 14, 10, 1 | 11 to 15 |

## An unfinished comparison with CometBFT

At 500 bulletins/s on a starved host, a timeout of 55 s ended each call before its last runs and its summary, so the page keeps the earlier table. The p99 of each first run, in ms:

| Absent | quorate | CometBFT |
| --- | --- | --- |
| 0 | 173, 82, 127 | Not finished, 3,172, 4,021 |
| 20 | 42, 1,831, 38 | 4,320, 7,258, 3,614 |
