# The scenarios at full size

## After the rewrite of the broadcast

About 25 of the 103 scenarios had run at 61 nodes since the rewrite. These are all further runs on one machine, in order: 32 AMD EPYC cores and one disk,
shared with builds, tests and small clusters that took 10 to 30% of the processors. The figures are noisy, and the load average includes the run before.
Most builds had added diagnostic output. The other scenarios ran on separate machines.

```sh
bin/quorate-harness run scenarios/NAME.toml --timeline
```

| End | Commit | Scenario | Verdict | p50 | p99 | Worst sender | Stall | Relay changes | Lag p99 | Load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12:14 | `eba2716` | `kill-all` | pass | 310 | 1,072 | 1,482 | 198 | 13 | 3 | 48 |
| 12:15 | `eba2716` | `power-loss` | pass | 129 | 1,153 | 1,403 | 212 | 17 | 2 | 86 |
| 12:17 | `eba2716` | `wipe` | pass | 68 | 418 | 497 | 289 | 8 | 3 | 88 |
| 12:18 | `a81f259` | `restore` | **fail** | 85 | infinite | infinite | 849 | 17 | 3 | 136 |
| 12:19 | `a81f259` | `corrupt-log` | pass | 82 | 341 | 432 | 325 | 8 | 3 | 176 |
| 12:20 | `a81f259` | `corrupt-archive` | pass | 77 | 570 | 758 | 213 | 15 | 3 | 125 |
| 12:21 | `a81f259` | `corrupt-everything` | pass | 76 | 325 | 406 | 190 | 13 | 3 | 199 |
| 12:25 | `0fc3241` | `failed-sync` | pass | 102 | 416 | 483 | 109 | 14 | 3 | 1,331 |
| 12:26 | `0fc3241` | `full-disk` | pass | 88 | 280 | 300 | 100 | 11 | 2 | 470 |
| 12:27 | `0fc3241` | `partition` | pass | 68 | 308 | 360 | 133 | 14 | 5 | 267 |
| 12:28 | `0fc3241` | `split` | pass | 65 | 197 | 234 | 64 | 3 | 4 | 131 |
| 12:30 | `0fc3241` | `lose-quorum` | pass | 68 | 109 | 123 | 69 | 7 | 2 | 165 |
| 12:31 | `0fc3241` | `moving-wipes` | **fail** | 90 | 1,664 | infinite | 741 | 19 | 3 | 152 |
| 12:34 | `0fc3241` | `moving-faults` | **fail** | 77 | 837 | 988 | 454 | 24 | 3 | 133 |
| 12:35 | `0fc3241` | `moving-sources` | pass | 79 | 125 | 130 | 49 | 1 | 2 | 133 |
| 12:39 | `4d0f3c2` | `moving-byzantine` | **fail** | 80 | 425 | 522 | 153 | 28 | 3 | 318 |
| 12:42 | `351f6b3` | `mixed` | pass | 128 | 653 | 881 | 303 | 24 | 6 | 169 |
| 12:43 | `351f6b3` | `restore` | pass | 73 | 1,024 | 1,189 | 205 | 14 | 2 | 203 |
| 12:44 | `351f6b3` | `moving-wipes` | pass | 93 | 352 | 963 | 149 | 22 | 3 | 164 |
| 12:47 | `351f6b3` | `moving-faults` | **fail** | 84 | 842 | 1,903 | 441 | 22 | 3 | 137 |
| 12:53 | `351f6b3` | `absent-minority` | pass | 65 | 159 | 259 | 193 | 5 | 2 | 281 |
| 12:55 | `fb0e053` | `kill-minority` | pass | 73 | 697 | 809 | 226 | 7 | 3 | 173 |
| 13:01 | `fb0e053` | `moving-byzantine` | pass | 111 | 1,127 | 1,478 | 470 | 28 | 4 | 182 |
| 13:01 | `fb0e053` | `asymmetric-delay` | pass | 106 | 285 | 343 | 173 | 11 | 3 | 204 |
| 13:06 | `fb0e053` | `bad-counter` | **fail** | 130 | 2,216 | infinite | 477 | 21 | 3 | 264 |
| 13:07 | `fb0e053` | `false-leap` | pass | 80 | 138 | 148 | 44 | 1 | 2 | 211 |
| 13:15 | `e066cca` | `idle-then-peak` | pass | 85 | 165 | 190 | 44 | 0 | 3 | 115 |
| 13:16 | `e066cca` | `bad-counter` | pass | 111 | 432 | 501 | 144 | 13 | 3 | 109 |
| 13:22 | `e066cca` | `kiss-of-death` | pass | 79 | 259 | 418 | 294 | 12 | 2 | 257 |
| 13:24 | `e066cca` | `late-wipe` | pass | 15 | 53 | 54 | 90 | 5 | 1 | 229 |
| 13:33 | `191c6ad` | `byzantine-false-catch-up` | pass | 67 | 205 | 268 | 100 | 3 | 2 | 167 |
| 13:34 | `191c6ad` | `leap-second` | pass | 72 | 296 | 384 | 123 | 11 | 2 | 154 |
| 13:38 | `07d7c7e` | `byzantine-abandon-locks` | **fail** | 255 | 1,742 | infinite | 827 | 34 | 5 | 445 |
| 13:39 | `07d7c7e` | `byzantine-hide-by-opening` | **fail** | 1,202 | infinite | infinite | 643 | 23 | 12 | 278 |
| 13:40 | `d5a40df` | `byzantine-hide-by-opening-down` | pass | 89 | 538 | 627 | 336 | 23 | 6 | 217 |
| 13:41 | `d5a40df` | `byzantine-hide-by-stamps` | pass | 103 | 488 | 634 | 200 | 20 | 6 | 206 |
| 13:41 | `d5a40df` | `byzantine-hide-by-stamps-down` | pass | 94 | 454 | 532 | 354 | 23 | 6 | 184 |
| 13:42 | `d5a40df` | `byzantine-hide-confirmation` | **fail** | 69 | 303 | 344 | 221 | 15 | 4 | 166 |
| 13:42 | `44d46e9` | `byzantine-hide-confirmation-down` | pass | 80 | 720 | 958 | 380 | 17 | 5 | 154 |
| 13:43 | `44d46e9` | `twins` | pass | 106 | 279 | 319 | 125 | 2 | 6 | 138 |
| 13:44 | `44d46e9` | `pause` | pass | 66 | 405 | 580 | 199 | 5 | 3 | 122 |
| 13:45 | `44d46e9` | `slow-catch-up` | pass | 93 | 229 | 263 | 121 | 2 | 3 | 164 |
| 13:46 | `44d46e9` | `byzantine-hide-confirmation` | **fail** | 83 | 858 | 1,057 | 295 | 20 | 7 | 129 |
| 13:46 | `44d46e9` | `byzantine-hide-confirmation` | pass | 87 | 616 | 823 | 208 | 22 | 8 | 97 |
| 13:48 | `44d46e9` | `moving-faults` | pass | 81 | 585 | 818 | 271 | 13 | 3 | 95 |
| 13:49 | `76b4c9c` | `byzantine-forge-replies` | **fail** | 322 | 1,448 | 1,898 | 357 | 32 | 4 | 106 |
| 13:49 | `76b4c9c` | `byzantine-hide-by-opening` | pass | 67 | 284 | 300 | 260 | 18 | 4 | 98 |
| 13:50 | `76b4c9c` | `byzantine-abandon-locks` | pass | 124 | 899 | 1,160 | 495 | 35 | 5 | 79 |
| 13:51 | `76b4c9c` | `byzantine-hide-confirmation` | pass | 93 | 265 | 322 | 202 | 13 | 5 | 97 |
| 13:56 | `76b4c9c` | `byzantine-flood-relays` | pass | 56 | 106 | 113 | 35 | 0 | 2 | 158 |
| 13:57 | `76b4c9c` | `byzantine-drop-replies` | pass | 165 | 479 | 569 | 115 | 17 | 4 | 95 |
| 13:58 | `76b4c9c` | `byzantine-delay-replies` | pass | 153 | 350 | 381 | 148 | 4 | 3 | 92 |
| 13:59 | `76b4c9c` | `byzantine-starve-leaves` | pass | 153 | 457 | 586 | 165 | 3 | 4 | 74 |
| 14:05 | `330c261` | `long-absence --rate 500` | pass | 47 | 218 | 338 | 251 | 16 | 2 | 117 |

No run gave a wrong answer or lost a record. From 12:19 on, a separate process timed ten `fdatasync` calls a second on the same disk.

### The failures

| Run | Rule | Cause | Change |
| --- | --- | --- | --- |
| `byzantine-hide-confirmation`, twice | Catch-up of 19 and 21 s | The wiped node had none of the term requests that peers send once on a connection. Without a term it has no relay and cannot report an omission. Gossip supplies about one request a second, so it waited for the next change of relay. A noisy machine causes many changes, which hid this. | A member without a term asks one peer in each tick. |
| `byzantine-abandon-locks` | 90 refusals | Every voter answered each retry of a blocked sender with its whole lock chain of 3 MB. Syncs also took up to 180 ms. | The request names the sender's tip. Honest nodes sent 69 kB a bulletin afterwards, and 195 kB before. |
| `moving-faults`, `moving-byzantine` | A repaired member never published | The harness was wrong. A member that signed two stamps can stay blocked until the next epoch, as documented. It then counted as impaired, so the next `f` faults were an outage, which left half of the bulletins unmeasured. | Such a member must vote, stream and give time within the same limits, but need not publish. |
| `moving-wipes` | 183 refusals | The harness deleted 20 data directories on a file system with online discard. All syncs took 300 ms. | It moves them aside. |
| `moving-faults`, second run | Catch-up of 14 s | Processors and disk were saturated, with median syncs of 51 to 86 ms for 3 s. The missing term can have contributed. | None. The third run took 7.4 s, also without the query for the term. |
| `bad-counter` | 883 refusals | Syncs took up to 400 ms at a time without an injected fault, while other processes read 200 MB/s. | None. |
| `byzantine-hide-by-opening` | 10,402 refusals | The median sync took about 130 ms for most of the run, and the honest nodes got 6.4 cores. | None. |
| `restore` | 2,244 refusals | **Not established.** They came 8 s after the backup and before the restore, when syncs were not yet timed. | None. |
| `byzantine-forge-replies` | p99 of 1.4 s | **Open.** 20% of the processors were idle and syncs were fast. The relay changed 32 times, and the p50 fell from 1.2 to 0.2 s within 16 s. A guess is that each new relay is replaced while it learns its faulty forwarders. | None. |

On separate machines, `byzantine-abandon-locks` also named equivocators. A liar's shards bypassed the harness's filters, so a Byzantine relay
that suspected slow links sent its blocks honestly, hidden batches included. The harness now joins the shards and filters the block.
The forwarder behaviors still do not tamper with the shards of other relays.

### Wrong guesses

- **False reports of slow links cause the refusals.** Builds that logged such reports had none in the failed runs of `moving-wipes` and `bad-counter`. They do occur with saturated processors: 29 results in two runs of `byzantine-abandon-locks`.
- **Lying suppliers explain a catch-up of 15 to 33 s** in `byzantine-false-catch-up` on separate machines. The missing term fits better, since those runs hardly changed relays.
  The liars do cost time, so the fetcher now prefers peers whose last reply was full. In a model of 60 replies of 120 ms, which take 7.4 s without faults,
  20 silent peers made that 12.4 s before and 7.7 s after, and a mix like the harness's 9.1 and 7.4 s. With replies of 40 ms, silent peers cost about 28% both before and after.
- **The restarted node follows the previous relay's ticket**, whose exclusion it does not know. A trace showed that it had no term at all.

### Review of changed tests

| Change | Finding |
| --- | --- |
| A replaced disk was excused until its backfill ended | Weaker: it excused a 404, a refused cursor and records of the new disk. Now only a 503 is excused, and after the recovery only for older records. |
| `TestSlowLinksExcuseTheRelayUntilTheyRecover` got 3,000 fast cycles | Weaker, and it hid a fault: after one slow period, a relay could keep cycles of 500 ms for as long as the test ran, 1,000 s. Fixed and restored. |
| The finisher's count of pushes fell by one | It no longer said which attempt omits the push. A mutation survived, and a new test kills it. |
| The log's test moved to package `wal` | It had lost its opening entries. Restored. |
| The sender's retries: 25 timeouts in place of 5, and links only in late retries | Three mutations of the backoff and of the links are all detected. |
| `TestDropInBandwidthCausesNoStorm` allowed 13 terms in place of 12 | It now allows none. |

The harness also gained `from_start`, for liars while all disks are empty. All 45 behaviors passed with it at 7 nodes, with `allow_idle_behavior`.
Its search for ports had probed them before reserving them, and so could take the port of another cluster's starting node.

## The first release

### Method

Unchanged scenario files: 61 nodes (101 in `byzantine-*-replies` and `byzantine-starve-leaves`) at 3,000 bulletins/s, with Go 1.26.8. They ran in sequence on fresh
virtual machines with 32 cores (AMD EPYC, family 25, model 1) and no other job. No run is omitted. Latencies are in ms and RSS in MiB.

```sh
bin/quorate-harness run scenarios/NAME.toml --quorate bin/quorate --timeline
```

Steal is the percentage of processor time that the host withheld, from `/proc/stat`: the mean of the run, and its highest second.
It was 16 to 20% in the first minutes of a fresh machine, and under 0.5% after five or six. For `7a4f988`, each of the three machines therefore wrote to its memory first:

```sh
for i in $(seq 28); do python3 -c "import time;b=b'x'*(4<<30);time.sleep(30)" & done; wait
```

That did not reliably remove the steal: their first runs still had 5, 13 and 17%.

### Commit `7a4f988`

All 80 runs of 63 scenarios pass. The checker allowed every 429, 503 and 504 below. `twins`, `byzantine-abandon-locks` and `byzantine-mixed` were chosen
in advance for three runs. Of the other Byzantine scenarios, the three with the highest p99 ran twice more.

| Scenario | Steal | 429/503/504 | p50 | p99 | Worst sender's p99 | Catch-up, s | Highest RSS |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `asymmetric-delay` | 0.1/0 | 0/0/0 | 57 | 93 | 97 | - | 82 |
| `bad-counter` | 0.1/0 | 6/0/0 | 52 | 400 | 590 | 13.0 | 145 |
| `byzantine-abandon-locks` | 1.0/5 | 0/0/0 | 166 | 510 | 548 | 5.2 | 182 |
| `byzantine-abandon-locks` | 0.1/0 | 0/0/0 | 158 | 506 | 615 | 8.4 | 191 |
| `byzantine-abandon-locks` | 0.6/3 | 0/0/0 | 175 | 641 | 698 | 8.2 | 185 |
| `byzantine-backdate` | 12.7/24 | 0/0/0 | 87 | 216 | 333 | - | 97 |
| `byzantine-censor` | 0.0/0 | 0/0/0 | 82 | 146 | 155 | - | 94 |
| `byzantine-churn-relays` | 10.5/16 | 0/0/0 | 89 | 145 | 157 | - | 92 |
| `byzantine-crafted-signatures` | 4.4/10 | 0/0/0 | 81 | 137 | 147 | - | 85 |
| `byzantine-delay-forwards` | 0.4/1 | 0/0/0 | 58 | 95 | 99 | - | 84 |
| `byzantine-delay-replies` | 2.9/10 | 0/0/0 | 181 | 305 | 322 | - | 122 |
| `byzantine-delay-replies` | 0.0/0 | 0/0/0 | 155 | 261 | 299 | - | 115 |
| `byzantine-delay-replies` | 0.0/0 | 0/0/0 | 149 | 255 | 266 | - | 107 |
| `byzantine-drop-forwards` | 0.2/1 | 0/0/0 | 60 | 100 | 108 | - | 85 |
| `byzantine-drop-replies` | 0.1/0 | 0/0/0 | 154 | 259 | 285 | - | 112 |
| `byzantine-equivocate` | 0.2/0 | 0/0/0 | 58 | 104 | 190 | - | 101 |
| `byzantine-extreme-times` | 0.2/0 | 0/0/0 | 59 | 94 | 98 | - | 89 |
| `byzantine-false-catch-up` | 0.1/0 | 0/0/0 | 57 | 95 | 99 | 3.2 | 153 |
| `byzantine-false-rejoin` | 0.0/0 | 0/0/0 | 55 | 92 | 97 | 3.2 | 111 |
| `byzantine-flood` | 0.1/0 | 0/0/0 | 53 | 115 | 1777 | - | 169 |
| `byzantine-flood-forwarders` | 0.1/0 | 0/0/0 | 57 | 99 | 158 | - | 106 |
| `byzantine-flood-relays` | 0.1/0 | 0/0/0 | 54 | 107 | 121 | - | 140 |
| `byzantine-forge-replies` | 0.1/0 | 0/0/0 | 158 | 259 | 283 | - | 114 |
| `byzantine-invalid-votes` | 0.1/0 | 0/0/0 | 57 | 87 | 89 | - | 81 |
| `byzantine-malformed` | 0.1/0 | 0/0/0 | 61 | 99 | 105 | - | 175 |
| `byzantine-mixed` | 0.7/2 | 0/0/0 | 67 | 253 | 394 | - | 157 |
| `byzantine-mixed` | 0.1/0 | 0/0/0 | 60 | 360 | 621 | - | 155 |
| `byzantine-mixed` | 0.1/0 | 0/0/0 | 71 | 213 | 382 | - | 154 |
| `byzantine-partial-relay` | 0.1/0 | 0/0/0 | 68 | 267 | 354 | - | 88 |
| `byzantine-partial-relay` | 0.1/0 | 0/0/0 | 65 | 160 | 352 | - | 97 |
| `byzantine-partial-relay` | 0.0/0 | 0/0/0 | 61 | 157 | 237 | - | 93 |
| `byzantine-pick-readings` | 0.1/0 | 0/0/0 | 57 | 92 | 96 | - | 86 |
| `byzantine-reject-all` | 0.1/0 | 0/0/0 | 57 | 88 | 93 | - | 87 |
| `byzantine-replay` | 0.2/1 | 0/0/0 | 73 | 154 | 163 | - | 106 |
| `byzantine-restore` | 0.1/0 | 0/0/0 | 55 | 96 | 111 | 3.2 | 117 |
| `byzantine-silent` | 0.0/0 | 0/0/0 | 39 | 58 | 60 | - | 78 |
| `byzantine-slow-relay` | 0.0/0 | 0/0/0 | 125 | 203 | 212 | - | 91 |
| `byzantine-stalling-relay` | 0.1/0 | 0/0/0 | 60 | 161 | 196 | - | 88 |
| `byzantine-starve-leaves` | 0.0/0 | 0/0/0 | 160 | 301 | 359 | - | 107 |
| `byzantine-starve-leaves` | 0.0/0 | 0/0/0 | 158 | 278 | 335 | - | 108 |
| `byzantine-starve-leaves` | 0.0/0 | 0/0/0 | 152 | 263 | 297 | - | 111 |
| `byzantine-two-stamps` | 0.0/0 | 0/0/0 | 56 | 106 | 197 | - | 116 |
| `byzantine-withhold-certificates` | 0.0/0 | 0/0/0 | 62 | 130 | 146 | - | 90 |
| `byzantine-withhold-votes` | 0.0/0 | 0/0/0 | 55 | 86 | 88 | - | 85 |
| `corrupt-archive` | 0.1/0 | 0/0/0 | 53 | 165 | 229 | 3.4 | 177 |
| `corrupt-everything` | 0.1/0 | 0/0/0 | 53 | 183 | 274 | 3.4 | 174 |
| `corrupt-log` | 0.1/0 | 0/0/0 | 53 | 213 | 314 | 3.4 | 126 |
| `failed-sync` | 0.1/0 | 0/0/30 | 58 | 203 | 263 | 4.6 | 128 |
| `false-leap` | 17.0/42 | 0/0/0 | 78 | 646 | 784 | - | 132 |
| `full-disk` | 0.1/0 | 0/0/61 | 68 | 248 | 459 | 3.4 | 172 |
| `kill-all` | 0.1/0 | 0/0/0 | 53 | 88 | 92 | 3.8 | 128 |
| `kill-minority` | 0.0/0 | 0/0/0 | 44 | 209 | 242 | 5.4 | 178 |
| `kiss-of-death` | 15.5/41 | 0/0/0 | 76 | 425 | 467 | - | 124 |
| `leap-second` | 0.1/1 | 50/8283/0 | 53 | 86 | 90 | - | 90 |
| `long-absence` | 0.0/1 | 0/0/0 | 59 | 118 | 247 | 81.5 | 170 |
| `lose-quorum` | 0.0/0 | 547/36405/213 | 40 | 77 | 93 | 4.4 | 159 |
| `low-bandwidth` | 0.1/0 | 44192/0/0 | 4211 | infinite | infinite | - | 147 |
| `lying-sources` | 0.1/1 | 0/0/0 | 51 | 86 | 90 | - | 95 |
| `mixed` | 0.1/0 | 0/0/5 | 72 | 151 | 179 | 4.2 | 175 |
| `ntp-era` | 3.3/13 | 0/0/0 | 68 | 117 | 135 | - | 83 |
| `partition` | 0.6/2 | 0/0/0 | 61 | 667 | 1099 | 2.8 | 161 |
| `pause` | 0.2/1 | 1/3/48 | 50 | 387 | 696 | 2.2 | 160 |
| `power-loss` | 0.0/0 | 0/0/0 | 56 | 224 | 279 | 3.8 | 131 |
| `relay-failover` | 0.7/5 | 0/0/0 | 64 | 216 | 272 | 3.2 | 141 |
| `relay-failover --duration 24s` | 0.1/0 | 0/0/0 | 58 | 205 | 304 | 3.2 | 112 |
| `relay-failover --duration 24s` | 0.1/0 | 0/0/0 | 59 | 219 | 278 | 3.2 | 126 |
| `relay-failover --duration 24s` | 0.3/1 | 0/0/0 | 62 | 224 | 308 | 3.2 | 111 |
| `restore` | 0.0/0 | 0/0/0 | 52 | 281 | 502 | 3.6 | 157 |
| `rollover-restart` | 0.5/2 | 0/8673/0 | 57 | 91 | 93 | 12.7 | 111 |
| `slow-catch-up` | 5.8/15 | 0/0/0 | 87 | 150 | 276 | 9.2 | 169 |
| `split` | 0.1/0 | 2831/26237/1150 | 59 | 96 | 105 | 1.6 | 161 |
| `stalled-subscriber` | 0.1/0 | 0/0/0 | 51 | 85 | 89 | 5.0 | 114 |
| `steady` | 0.1/2 | 0/0/0 | 52 | 84 | 87 | - | 100 |
| `steady` | 0.1/1 | 0/0/0 | 53 | 86 | 90 | - | 94 |
| `steady` | 0.2/1 | 0/0/0 | 53 | 85 | 89 | - | 92 |
| `too-many-bad-sources` | 0.1/0 | 40/74558/0 | 53 | 90 | 98 | - | 101 |
| `twins` | 4.8/14 | 0/0/0 | 193 | 800 | 944 | - | 154 |
| `twins` | 0.2/1 | 0/0/0 | 160 | 618 | 825 | - | 126 |
| `twins` | 0.7/3 | 0/0/0 | 172 | 602 | 828 | - | 147 |
| `wipe` | 0.1/0 | 0/0/0 | 53 | 225 | 291 | 3.4 | 125 |

`batch.toml --duration 6s` ran once, without steal, and **fails** `availability` and its limit on p99: 445,400 of 596,200 bulletins (75%) got 429, as before.
The others got 201. The longest stall was 123 ms and the highest RSS 167 MiB, so the group did not collapse.

**Open:** the worst sender's p99 of 1,777 ms in `byzantine-flood` was not traced.

#### On another machine

32 cores of an AMD EPYC (family 26), with the product code of `7a4f988`. [The runs with 301 nodes](relay-selection.md#twins-and-what-else-prolonged-a-change-of-relay) include one failure.

`byzantine-soak.toml --rate 1000` passed its one run, with 7.5% steal: p50 44, p99 96, highest RSS 172, and a catch-up of 14.0 s. It was not run at 3,000/s.

`go -C bench run ./cmd/compare --rate 500` had no failure in three seeds, with 15% steal:

| System | p50 | p99 |
| --- | --- | --- |
| quorate | 39, 55, 48 | 65, 107, 114 |
| All-to-all | 136, 101, 91 | 247, 203, 163 |
| CometBFT | 1,408, 1,057, 1,006 | 2,359, 2,026, 1,855 |

### Commit `26956f4`

One run each: 27 of 29 pass. Catch-up is in ms here.

| Scenario | Verdict | Wall s | Steal | 429/503/504 | p50 | p99 | Catch-up | RSS |
|---|---|---|---|---|---|---|---|---|
| stalled-subscriber | FAIL:availability:2378 | 80 | 19.7/38 | 2378/0/0 | 150 | infinite | 12039 | 159 |
| mixed | FAIL:availability:240 | 68 | 9.4/18 | 242/0/30 | 136 | 803 | 6627 | 175 |
| false-leap | PASS | 51 | 2.8/10 | 0/0/0 | 74 | 122 | - | 86 |
| kiss-of-death | PASS | 67 | 3.5/8 | 0/0/0 | 72 | 115 | - | 95 |
| ntp-era | PASS | 37 | 3.1/10 | 0/0/0 | 80 | 128 | - | 82 |
| slow-catch-up | PASS | 57 | 1.7/4 | 0/0/0 | 87 | 141 | 10220 | 177 |
| long-absence | PASS | 318 | 0.1/1 | 0/0/0 | 63 | 111 | 84498 | 171 |
| asymmetric-delay | PASS | 35 | 15.8/25 | 0/0/0 | 125 | 408 | - | 108 |
| lying-sources | PASS | 66 | 7.3/17 | 0/0/0 | 71 | 125 | - | 97 |
| leap-second | PASS | 62 | 6.2/24 | 186/8328/0 | 72 | 116 | - | 98 |
| too-many-bad-sources | PASS | 71 | 4.0/13 | 40/74218/0 | 70 | 108 | - | 111 |
| bad-counter | PASS | 63 | 2.4/10 | 8/0/0 | 63 | 490 | 16256 | 156 |
| corrupt-archive | PASS | 40 | 0.2/1 | 0/0/0 | 55 | 212 | 3406 | 176 |
| corrupt-everything | PASS | 40 | 0.1/0 | 0/0/0 | 53 | 178 | 3413 | 174 |
| corrupt-log | PASS | 40 | 0.0/0 | 0/0/0 | 51 | 167 | 3408 | 129 |
| failed-sync | PASS | 40 | 0.0/0 | 0/0/63 | 61 | 239 | 3814 | 127 |
| full-disk | PASS | 46 | 0.1/1 | 0/2/100 | 73 | 250 | 4414 | 171 |
| kill-all | PASS | 42 | 0.5/2 | 0/0/0 | 58 | 95 | 3810 | 133 |
| kill-minority | PASS | 67 | 0.3/1 | 0/0/0 | 50 | 237 | 6407 | 177 |
| lose-quorum | PASS | 55 | 0.1/1 | 3604/36091/232 | 43 | 76 | 4415 | 162 |
| pause | PASS | 40 | 0.2/1 | 4/0/40 | 51 | 441 | 4008 | 161 |
| power-loss | PASS | 52 | 0.2/1 | 0/0/0 | 58 | 254 | 3810 | 138 |
| restore | PASS | 46 | 0.1/1 | 0/0/0 | 53 | 326 | 3611 | 159 |
| rollover-restart | PASS | 45 | 0.1/0 | 0/8919/0 | 51 | 82 | 12727 | 110 |
| wipe | PASS | 45 | 0.1/0 | 0/0/0 | 55 | 320 | 3413 | 126 |
| low-bandwidth | PASS | 35 | 0.0/0 | 44538/0/0 | 5932 | infinite | - | 147 |
| partition | PASS | 60 | 0.1/0 | 3/0/0 | 56 | 646 | 3806 | 161 |
| relay-failover | PASS | 40 | 0.0/0 | 0/0/0 | 56 | 232 | 3205 | 137 |
| split | PASS | 40 | 0.1/0 | 3308/26375/898 | 58 | 91 | 1073 | 162 |

The two failures broke `availability` alone, and were the first two runs on a fresh machine. As second:p50/failed:

- stalled-subscriber, steal 27-37% then: 0:1608 1:2028 2:1824/635 3:1076/1198 4:396/528 5:497/15 6:542/2 7:280. Longest stall 360 ms.
- mixed, steal 9-16% then: 3:145 4:343 5:532 6:653 7:507/58 8:319/182 9:123. Longest stall 174 ms.

#### Diagnostic runs

All 28 pass without a 429, and replace no result above. `3534295` is `8158b7d` plus the change that keeps a sender's window when only the block cycles are long.
The runs alternate. Cells are the p99, and the steal of the first 7 s.

| Run | 8158b7d | 3534295 |
|---|---|---|
| stalled-subscriber --duration 8s | 726 (7.3), 129 (1.2), 168 (1.3) | 126 (0.3), 154 (7.9), 133 (0.9) |
| a copy with only the pause, 8 s | 215 (12.4), 139 (5.3), 118 (0.2) | 196 (0.5), 115 (1.5), 111 (0.3) |
| a copy with only the subscribers, 8 s | 140 (6.1), 117 (5.6), 100 (0.4) | 107 (0.8), 113 (3.3), 100 (0.2) |
| stalled-subscriber, stock | 94 (0.2), wall 112 s | 112 (0.2), wall 70 s |
| mixed, stock | 737 (5.3), relay changes at 2.45, 5.9, 6.9 s | 221 (5.7), changes at 2.45, 2.6, 2.7 s |

`stalled-subscriber.toml`, alternating:

| Commit | Steal | p50 | p99 | Catch-up s | RSS |
|---|---|---|---|---|---|
| 8158b7d | 6.6, 6.0, 1.2 | 75, 69, 64 | 527, 119, 112 | 40.1, 39.1, 35.1 | 135, 118, 124 |
| f3306d8 | 13.7, 2.5, 0.6 | 87, 61, 58 | 162, 107, 100 | 4.0, 4.0, 5.0 | 113, 121, 120 |

In the slow catch-ups the node wrote almost nothing for 31 to 36 s, and then caught up in 4 s. By the code, a write that spanned the pause of 61 s became a latency sample,
and catch-up waited for the resulting expected latency. `f3306d8` has the same code, so presumably no write was in progress at its pauses. `985f24c` caps the sample.

### The cost of the changes between them

Three alternating runs each, with at most 1.1% steal. Only the message counts do not overlap: [the lag poll](live.md) raises them.

| Scenario | Figure | `26956f4` | `186ae35` |
| --- | --- | --- | --- |
| `steady`, 15 s | p50 | 58.2, 54.5, 52.0 | 56.6, 53.6, 54.4 |
| | p99 | 95.2, 86.1, 84.4 | 99.4, 92.9, 87.9 |
| | Messages a bulletin | 6.6 to 6.8 | 9.2 |
| `relay-failover`, 24 s | p99 | 249, 219, 223 | 242, 211, 239 |
| | Longest stall | 159, 165, 178 | 143, 122, 173 |

### Earlier commits

#### Reference load

These runs alternated with those of [the baseline](baseline.md).

| Figure | `47ab5e1` |
| --- | --- |
| Runs without a violation | 3 of 3 |
| Latency p50 | 52 (51-54) |
| Latency p99 | 85 (81-87) |
| Worst sender's p99 | 89 (84-90) |
| Backlog trend, bulletins/s | -0.1 (-0.4 to 0.5) |
| Bulletin interval width, p50 | 13.1 (12.8-13.5) |
| Bulletin interval width, p99 | 35 (34-36) |
| `/v1/time` width, p99 | 1.63 (1.63-1.64) |
| `/v1/time` latency, p50 | 0.49 (0.47-0.50) |
| `/v1/time` latency, p99 | 6.9 (6.8-7.1) |
| CPU of all nodes, cores | 22.1 (21.9-22.3) |
| Highest peak RSS of a node, MiB | 96 (93-97) |
| Messages a bulletin, all nodes | 7.0 (6.8-7.0) |
| kB a bulletin, all nodes | 65.5 (65.0-65.5) |

`relay-failover.toml --duration 24s` had a p50 of 66 (59-89), a p99 of 233 (217-372) and a longest stall of 164 (157-325).

#### Byzantine members

Commits `49e8692` to `47ab5e1`, and `1f37956` for 101 nodes.

| Scenario | Runs that pass | p50 | p99 | Worst sender's p99 | Highest RSS |
| --- | --- | --- | --- | --- | --- |
| `replay` | 3 of 3 | 113 (66-187) | 532 (219-741) | 750 (267-1,023) | 157 |
| `two-stamps` | 3 of 4 | 76 (54-infinite) | 523 (238-infinite) | 1,237 (344-infinite) | 161 |
| `flood` | 3 of 4 | 78 (57-94) | 383 (104-infinite) | 828 (111-infinite) | 171 |
| `mixed` | 6 of 6 | 61 (57-77) | 321 (216-819) | 593 (366-1,047) | 170 |
| `reject-all` | 3 of 4 | 71 (56-107) | 280 (86-infinite) | 299 (89-infinite) | 161 |
| `slow-relay` | 3 of 4 | 126 (114-144) | 238 (195-infinite) | 257 (207-infinite) | 164 |
| `withhold-certificates` | 3 of 4 | 74 (59-99) | 232 (175-1,760) | 317 (238-infinite) | 161 |
| `backdate` | 5 of 7 | 56 (50-97) | 212 (138-infinite) | 239 (177-infinite) | 156 |
| `censor` | 3 of 4 | 96 (86-466) | 193 (148-infinite) | 327 (159-infinite) | 161 |
| `partial-relay` | 3 of 3 | 68 (62-82) | 192 (156-198) | 263 (258-267) | 96 |
| `stalling-relay` | 3 of 3 | 70 (58-88) | 175 (165-266) | 187 (181-318) | 117 |
| `equivocate` | 3 of 4 | 60 (59-80) | 142 (107-173) | 223 (172-247) | 119 |
| `drop-forwards` | 3 of 3 | 63 (52-82) | 128 (80-130) | 137 (84-148) | 86 |
| `false-rejoin` | 3 of 3 | 80 (52-205) | 126 (86-456) | 131 (93-506) | 124 |
| `withhold-votes` | 3 of 3 | 70 (57-186) | 125 (90-456) | 130 (96-561) | 119 |
| `crafted-signatures` | 3 of 3 | 81 (53-222) | 124 (81-399) | 130 (86-447) | 128 |
| `flood-forwarders` | 3 of 3 | 59 (54-73) | 119 (109-187) | 207 (165-217) | 115 |
| `delay-forwards` | 3 of 3 | 55 (51-88) | 115 (81-222) | 124 (85-242) | 95 |
| `flood-relays` | 3 of 3 | 59 (55-74) | 114 (110-162) | 130 (124-181) | 134 |
| `false-catch-up` | 3 of 3 | 69 (54-92) | 110 (89-146) | 114 (105-152) | 158 |
| `malformed` | 3 of 3 | 65 (56-117) | 110 (89-199) | 113 (95-235) | 170 |
| `churn-relays` | 3 of 3 | 66 (54-73) | 108 (87-210) | 112 (93-229) | 90 |
| `pick-readings` | 3 of 3 | 66 (58-77) | 108 (98-129) | 115 (107-134) | 89 |
| `extreme-times` | 3 of 3 | 64 (62-70) | 105 (100-247) | 109 (103-280) | 111 |
| `restore` | 3 of 3 | 61 (57-109) | 105 (93-198) | 110 (98-230) | 113 |
| `invalid-votes` | 3 of 3 | 60 (59-81) | 94 (94-130) | 108 (98-133) | 87 |
| `silent` | 3 of 3 | 43 (39-67) | 67 (58-136) | 70 (59-147) | 87 |
| `starve-leaves`, 101 nodes | 3 of 3 | 213 (172-213) | 389 (311-449) | 465 (337-529) | 126 |
| `forge-replies`, 101 nodes | 3 of 3 | 199 (157-225) | 345 (259-449) | 423 (277-540) | 137 |
| `drop-replies`, 101 nodes | 3 of 3 | 169 (164-183) | 281 (271-314) | 308 (292-342) | 115 |
| `delay-replies`, 101 nodes | 3 of 3 | 164 (159-165) | 272 (267-288) | 318 (293-331) | 118 |

**Seven of the 95 runs with 61 nodes fail**, because honest senders were refused 0.5 to 61% of their bulletins. In two of them status also called a correct time
source unavailable, and in one of those time lapsed. The load leaves this machine little reserve, and around these runs its host withheld 5 to 41% of the processor time.
Each of these scenarios ran once more, with under 3% withheld, and passed. The reports of one `backdate` and one `equivocate` run, from the worst period,
were lost, and count as not passing. That of the failing `flood` run is incomplete. [byzantine.md](byzantine.md#three-passes-on-a-contended-host) lists every run.

`byzantine-soak.toml --rate 1000`, which fits this machine's disk, passes at `e9cf595` with a p99 of 115 and an RSS of at most 169 MiB (one run).

#### Large groups

1,000 nodes on one machine: four runs of `25b9450` on a busier machine all **failed**: three were not ready within 60 s, and one started in 85 s and left 88 bulletins unacknowledged.

`large-byzantine-mixed.toml` with 1,000 nodes on separate machines (`49e8692`) left 26% of 3,000 bulletins/s unacknowledged.
In the failed run the replacement took the first 6 s of the load, and senders refuse after 5 s. One machine had also lost 53% of its time to other tenants, and the harness
lagged by up to 21 s. The run was stopped 40 s after the load, before every node had confirmed its catch-up, and the other 1,000-node runs left that machine out. No run gave a wrong record or a wrong time.

## On separate machines, beside that sweep

Single runs at 61 nodes and 3,000/s, each with the scenario's duration and limits. No run gave a wrong answer or lost a bulletin. The hosts were noisy.

**`f99e88d`, on 8 machines of 8 cores**, six groups at once. Liars shared machines and tunnels with honest members, and six fault-free runs had a p99 from 161 ms to over 1 s. The four scenarios for 101 members ran with 61.
At that commit a liar's shards bypassed its behavior, so an attack on the relay could lapse while its links seemed slow. 36 of 46 `byzantine-` scenarios passed. The other ten ran again on 61 machines of 2 cores:

| Scenario | On 8 machines | On 61 machines |
| --- | --- | --- |
| `backdate`, `corrupt-votes`, `flood` | p99 of 1.0 to 1.3 s | Pass: 379, 731 and 312 ms |
| `delay-replies` | 2,726 refusals | Passes: 374 ms |
| `false-catch-up` | The wiped node took 33 s | 14.8 s. After the fix for the missing term it passes, with 4.8 s. |
| `abandon-locks` | 31,886 refusals | Fails by a fault of the harness, and passes after that fix, with 1,314 ms |
| `censor` | 506 refusals | Passes after the joint claims, with 775 ms |
| `partial-relay` | 665 refusals | **Fails** at `4fb8a48`: 4,747 refusals, with 15 changes of relay in the first 6 s |
| `flood-relays` | 219 refusals | **Fails** at `4fb8a48`: 6,856 refusals |
| `forge-replies` | 1,337 refusals | **Fails** at `f99e88d`: 9,823 refusals. Its liars send the relay 10,000 packets a second. |

These also pass on 61 machines: `leap-second`, `lying-sources`, `ntp-era`, `rollover-restart`, `stalled-subscriber`, `throttled-host`, `throttled-relay`, `too-many-bad-sources`, `large-bodies`, and
`byzantine-soak` (`330c261`: 1.8 million bulletins, a p99 of 266 ms, at most 174 MiB). The report of an earlier soak run was lost before it was read.
