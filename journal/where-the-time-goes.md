# Where the time goes

The main job is a publish, and then durable delivery at every honest node. Times are in ms, at 3,000 bulletins/s.

**Method.** A temporary patch logs each submission, block, vote, certificate, sync and change of relay with the machine's clock, and each process's processor time and wait for a processor.
All nodes ran on one virtual machine with 32 cores of an AMD EPYC without AVX-512 IFMA. It ran nothing else, but its host has other tenants. Each case ran three times for 10 s, with every answer checked.
Times count from the batch's submission. Three figures are those at which half, 90% and the last of the honest nodes had finished. *Typical* is the median bulletin, and *slowest* the mean of the slowest 1%.

**The limit is about 3 ms at 61 nodes,** by calculation:

| Step | Count | Each | Sum |
| --- | --- | --- | --- |
| A hop between processes, measured on the idle machine | 9 | 0.045 | 0.4 |
| A sync of 16 KiB, measured likewise | 2 | 0.23 | 0.5 |
| A certificate of 41 signatures at [4.2 µs](signature-checks.md), checked by the relay and then by 61 nodes on 32 cores | 2 | 0.5 | 1.0 |
| A fan-out of 16 sends in sequence, estimated | 3 | 0.3 | 0.9 |

At 151 nodes, of which 101 check 101 signatures, the same count gives about 6 ms.

## Before the work on a faulty third

At `11da5547`. The table has the second run, whose p50 was the median one in each case. The processors waited for the host for 1 to 2% of the time that they used.

| | `steady`, 61 | `byzantine-mixed`, 61 | `alternate-stamps`, 61 | `silent`, 151 |
| --- | --- | --- | --- | --- |
| The client's p50 / p99 | 44 / 73 | 47 / 114 | 1,340 / infinite | 229 / 2,447 |
| In the other two runs | 36 / 61, and 101 / 358 on a busy host | 43 / 164, and 69 / 132 on a busy host | 572 / 2,178, and both infinite | 181 / 1,061, and 700 / 1,475 |
| Failed requests, three runs | 0 | 0 | 17,968, 5,556, 88 | 45, 0, 0 |
| Changes of relay, three runs | 1, 0, 0 | 0, 1, 1 | 10, 11, 7 | 2, 1, 1 |
| **Typical:** in a block | 4.7 | 5.3 | 88 | 30 |
| The block has arrived | 7 / 11 / 13 | 8 / 12 / 14 | 107 / 130 / 152 | 43 / 56 / 68 |
| The echo has left | 12 / 15 / 20 | 13 / 17 / 20 | 161 / 180 / 198 | 62 / 72 / 83 |
| The relay has the certificate | 14 | 16 | 212 | 88 |
| The ready has left | 22 / 25 / 29 | 24 / 27 / 31 | 284 / 304 / 325 | 116 / 125 / 137 |
| The relay has the confirmation | 24 | 26 | 337 | 142 |
| Delivered on disk | 31 / 34 / 39 | 34 / 36 / 41 | 408 / 481 / 507 | 171 / 180 / 186 |
| **Slowest:** in a block | 11 | 35 | 3,059 | 1,394 |
| The block has arrived | 15 / 20 / 23 | 40 / 44 / 50 | 3,082 / 3,112 / 3,187 | 1,470 / 1,509 / 1,560 |
| The echo has left | 22 / 27 / 32 | 57 / 61 / 63 | 3,179 / 3,201 / 3,250 | 1,511 / 1,545 / 1,593 |
| The relay has the certificate | 26 | 60 | 3,314 | 1,638 |
| The ready has left | 37 / 41 / 47 | 74 / 79 / 82 | 3,443 / 3,465 / 3,502 | 1,827 / 1,861 / 1,898 |
| The relay has the confirmation | 40 | 79 | 3,550 | 1,918 |
| Delivered on disk | 49 / 56 / 68 | 89 / 97 / 119 | 3,667 / 3,702 / 3,742 | 2,043 / 2,067 / 2,087 |
| **The median node:** computing | 24% | 26% | 27% | 12% |
| In the kernel, for sockets and files | 11% | 11% | 12% | 4% |
| With a commit in progress | 32% | 31% | 14% | 21% |
| Its threads waiting for a processor, in sum | 75% | 81% | 173% | 32% |
| Blocks a second | 105 | 112 | 16 | 18 |
| Highest share of one node in being last | 3% | 4% | 11% | 8% |
| Slowest bulletins that met a faulty relay | | 89% | 41%, and the rest met a change | 100% |

The shares are of the wall time of the whole run, and overlap. `alternate-stamps` shows only the bulletins that were accepted.

**Why the last were last.**

- **Among nodes, chance.** The tail from 90% to the last is 4 to 5 ms without an attack, and no node is last much more often than its share. The last one has waited longest for a processor or for its sync.
- **The typical bulletin is bound by a busy machine.** It takes 13 times the limit. A node's threads wait for a processor twice as long as they run, and a commit takes 2.2 to 2.6 against 0.23 on the idle disk.
  [Small changes](slowest-node.md) no longer gain anything there.
- **The slowest bulletins wait for others.** Beside liars, most of their extra time passes before they are in a block that counts, under a faulty relay or during a change.
- **`alternate-stamps` also takes the processors,** long after the first relay: the wait for one doubles, and the group certifies a seventh of its usual blocks.
- **With 50 of 151 silent the machine is half idle,** and trusted time is 1,270 wide at p99. Votes wait for that width.

So the work goes to how the members coordinate beside a faulty third, and not to the cost of a block.

## After it

At `7fb9b6aa`, by the same method. Each column has the run with the median p50. `fill-blocks` is [the most harmful behavior](most-harmful-behavior.md) now, and shows only the accepted bulletins.

| | `steady` | `byzantine-mixed` | `alternate-stamps` | `fill-blocks` |
| --- | --- | --- | --- | --- |
| The client's p50 / p99 | 38 / 59 | 48 / 139 | 111 / 437 | 824 / infinite |
| In the other two runs | 36 / 53, and 46 / 186 on a busier host | 44 / 107, and 51 / 107 | 159 / 524, and 100 / 2,054 | 911 and 744 / infinite |
| Failed requests, three runs | 0 | 0 | 0, 0, 134 | 4,551, 4,141, 629 |
| Changes of relay, three runs | 0 | 1, 1, 0 | 3, 3, 4 | 17, 16, 18 |
| **Typical:** in a block | 4.5 | 5.6 | 15 | 173 |
| The block has arrived | 7 / 10 / 12 | 8 / 12 / 14 | 19 / 25 / 31 | 186 / 198 / 215 |
| The echo has left | 11 / 14 / 17 | 14 / 17 / 21 | 28 / 35 / 39 | 231 / 248 / 262 |
| The relay has the certificate | 13 | 17 | 41 | 253 |
| The ready has left | 19 / 22 / 26 | 25 / 28 / 31 | 54 / 62 / 66 | 326 / 342 / 366 |
| The relay has the confirmation | 21 | 27 | 67 | 348 |
| Delivered on disk | 27 / 30 / 34 | 35 / 38 / 42 | 79 / 86 / 92 | 429 / 440 / 455 |
| **Slowest:** in a block | 11 | 14 | 261 | 2,410 |
| The block has arrived | 14 / 17 / 20 | 18 / 22 / 25 | 273 / 284 / 294 | 2,439 / 2,465 / 2,470 |
| The echo has left | 20 / 23 / 27 | 50 / 56 / 70 | 289 / 295 / 302 | 2,453 / 2,467 / 2,472 |
| The relay has the certificate | 21 | 52 | 309 | 2,454 |
| The ready has left | 30 / 33 / 37 | 88 / 93 / 101 | 339 / 351 / 357 | 2,496 / 2,503 / 2,509 |
| The relay has the confirmation | 32 | 90 | 364 | 2,509 |
| Delivered on disk | 39 / 44 / 56 | 117 / 121 / 133 | 385 / 398 / 407 | 2,674 / 2,702 / 2,707 |
| **The median node:** computing | 25% | 26% | 26% | 21% |
| In the kernel | 11% | 11% | 13% | 15% |
| With a commit in progress | 30% | 33% | 20% | 55% |
| Its threads waiting for a processor | 72% | 78% | 122% | 117% |
| Blocks a second | 122 | 110 | 53 | 30 |
| Highest share of one node in being last | 4% | 5% | 5% | 9% |
| Slowest bulletins that met a faulty relay | | 100% | 70% | 100%, and none in the other runs |

**What stands in the way.**

- **Valid load from liars.** In `fill-blocks` a commit takes 17 to 22 in the median, and the shared disk is busy for 55 to 66% of the time. Bulletins wait for space in a block, under honest relays too.
  [Two rules for sharing blocks failed](bug-F612-full-blocks.md).
- **The first faulty relay.** 1% of a run of 10 s is 100 ms of its load. Any attack that takes that long to notice sets the p99, and most of the behaviors below do.
- **The liars' own chains** in `alternate-stamps` still take processors, and halve the rate of blocks.

**Each behavior,** without the trace: one run of 10 s on a quiet host, where `steady` had a p99 of 59, 59 and 53. Of 54 behaviors, 26 stayed within 118, and only `fill-blocks` had failed requests: 938, and 15,297 on a busier host.
`frame-relays` failed `coverage`, so it shows nothing. A faulty filter lost the p99 of `backdate`, `imitate-pauses`, `mixed` and `silent`. These exceeded 118:

| p99 | Behaviors |
| --- | --- |
| Infinite | `fill-blocks` |
| 470 to 780 | `corrupt-votes` 473, `empty-certificates` 553, `false-rounds` 739, `hold-bulk` 771 |
| 200 to 260 | `flood-forwarders`, `repeat-echoes`, `repeat-envelopes`, `abandon-locks` |
| 150 to 200 | `withhold-confirmations`, `withhold-tickets`, `partial-relay`, `flood-relays`, `late-certificates`, `alternate-stamps`, `withhold-certificates`, `unconfirmed-links` |
| 120 to 150 | `equivocate`, `flood`, `starve-victims`, `few-witnesses`, `silent-relay`, `reject-victims` |

At `11da5547`, single runs gave 313 for `false-rounds`, 134 for `flood-forwarders` and 171 for `repeat-envelopes`, so those may have become worse.
`repeat-echoes` had 2,438, `withhold-confirmations` 739, `split-tickets` 352 (now 87) and `late-stall` 276 (now 73).

**`steady` is slower than in the fourth release.** In the three quiet pairs of five, `0b94a3a2` had a p50 of 39, 40 and 38 against 35, 34 and 34, and a p99 of 67, 66 and 67 against 61, 58 and 56.
About 2 of that are [the queries of the time source](cost-of-the-fixes-since-the-fourth-release.md). A wrong guess for the rest was the goroutine that each vote's sample starts:
with eight lasting ones the p50 was 41 and 40, against 41 and 41.

No run on separate machines was made, since the target at 61 members does not hold yet.
