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
