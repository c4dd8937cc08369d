# What the corrections cost together

Each `bug-*.md` states its own cost. These are the costs of all of them for the main job: 61 nodes and 3,000 bulletins a second on one machine with 32 cores of an AMD EPYC. Figures are in ms.

**At `73f83d7`**, in turn with `84cf6bb`, on an otherwise idle machine. [docs/performance.md](../docs/performance.md#one-machine) has each run. The processors waited 5 to 9 s for their host in our runs, and 13 to 51 s in the others, which favors ours.

- `steady` has a median p50 of 70 against 70, and a median p99 of 104 against 106. Each node takes about 6 MiB more.
- `byzantine-mixed` has 74 against 74, and 126 against 131.
- The host's processor time for both is 3% higher.

That commit passed 36 scenarios at full size: `steady`, `wipe`, `restore`, `power-loss`, `leap-second`, the three `roster-*`, and 28 of the 61 `byzantine-*`.
Two of them had first failed while tests and a build shared the machine, and passed once it was idle: `byzantine-ignore-closing` (2,411 refusals) and `byzantine-drop-replies` (a p99 of 1.7 s).
`byzantine-soak` filled the free 45 GB of the disk after five minutes, so it has no result at full size. It passed at 700 bulletins a second, with at most 178 MiB for a node.

**At `a65b0ad`**, 22 of 23 scenarios passed one run each at full size: `restore`, `steady`, `byzantine-mixed`, `wipe`, `power-loss`, `leap-second`, `roster-expel-and-add`, `roster-members-down`, `byzantine-stolen-key`, `byzantine-two-stamps`, `byzantine-unconfirmed-links`, `byzantine-withhold-certificates`, `byzantine-withhold-confirmations`, `byzantine-withhold-tickets`, `byzantine-withhold-votes`, `byzantine-false-catch-up`, `byzantine-false-rejoin`, `byzantine-restore`, `byzantine-kill-all`, `byzantine-abandon-locks`, `byzantine-hide-by-opening`, `byzantine-hide-by-stamps`.
`roster-crash-and-wipe` [had refusals](bug-K26-honest-relays-replaced.md), and its pauses are longer than at `84cf6bb`. [F293](bug-F293-comparisons-after-a-restart-cause-refusals.md) has the cost for `restore`.

**At `5426085`**, in turn with `84cf6bb`, on an otherwise idle machine. In the first pair the processors waited 92 and 29 s for their host, and in the others under 6 s.

- `steady` has a median p50 of 68 against 64, and a median p99 of 103 against 94. Each node takes 6 to 7 MiB more.
- `byzantine-mixed` has 76 against 73, and 131 against 125.
- The host's processor time for both is 4% higher. [K30](bug-K30-paused-relay-stall.md) and [K31](bug-K31-refusals-beside-twins.md) have the cost for a change of relay and for twins.

**At `924085e`**, 61 scenarios passed one run each at full size: `steady`, `wipe`, `restore`, `power-loss`, `leap-second`, the three `roster-*`, and the `byzantine-*` ones through `byzantine-starve-leaves`, without the soak.

**At `0a8e59f`**, in turn with `84cf6bb`, on a faster host and beside a few light jobs:

| Scenario | Commit | p50 | p99 |
| --- | --- | --- | --- |
| `steady`, 20 s | `0a8e59f` | 42, 43, 44 | 78, 74, 80 |
| | `84cf6bb` | 83, 42, 43 | 176, 93, 64 |
| `byzantine-mixed` | `0a8e59f` | 52, 51, 48 | 115, 130, 100 |
| | `84cf6bb` | 37, 42, 46 | 82, 90, 101 |

- `steady` takes about 6% more processor time (18.7 cores against 17.5) and 5 MiB more for each node. Its p50 is about 1 ms higher, and its p99 is within the earlier range.
- `byzantine-mixed` is slower: a median p50 of 51 against 42, and a median p99 of 115 against 90. The cause was not traced. The candidates are the budgets for time messages, the
  relay's repeated steps, the finisher's shorter wait and the review of release times. A fourth run, without a partner, had 39 and 83.

**At `0096015`**, before the later fixes, on another machine whose processors waited 15 to 190 s for its host in each pair of runs:

| Scenario | Commit | p50 | p99 |
| --- | --- | --- | --- |
| `steady`, 20 s | `0096015` | 89, 72, 69 | 203, 748, 114 |
| | `84cf6bb` | 72, 95, 64 | 182, 217, 98 |
| `byzantine-mixed` | `0096015` | 101, 80, 84 | 364, 623, 171 |
| | `84cf6bb` | 245, 79, 72 | 3,882 (failed), 214, 128 |

The host's processor time was 6% higher there too.

**Single runs at `0a8e59f`**, unchanged and at full size. All passed.

| Scenario | p50 | p99 | Changes of relay |
| --- | --- | --- | --- |
| `steady` | 42 | 94 | 1 |
| `byzantine-mixed` | 39 | 83 | 1 |
| `wipe` | 42 | 227 | 5 |
| `restore` | 46 | 261 | 7 |
| `power-loss` | 50 | 272 | 5 |
| `leap-second` | 42 | 85 | 1 |

**Single runs at `a8df6d6`**, unchanged and at full size. Other tests used up to three cores during the first seven.

| Scenario | p50 | p99 | Changes of relay | Result |
| --- | --- | --- | --- | --- |
| `byzantine-false-pongs` | 47 | 96 | 0 | Pass |
| `byzantine-repeat-envelopes` | 43 | 87 | 1 | Pass |
| `byzantine-unconfirmed-links` | 48 | infinite | 14 | **6,246 refusals** ([K26](bug-K26-honest-relays-replaced.md)) |
| `roster-crash-and-wipe` | 68 | 1,888 | 23 | **449 refusals** (K26) |
| `roster-expel-and-add` | 40 | 1,490 | 6 | Pass |
| `roster-members-down` | 36 | 1,177 | 5 | Pass |
| `low-bandwidth` | 4,005 | infinite | 3 | Pass; it allows 429 |
| `byzantine-partial-relay` | 44 | 207 | 5 | Pass |
| `byzantine-hide-by-opening` | 52 | 136 | 9 | Pass at `1fc385c`, after the harness itself had [failed](bug-F162-harness-sends-a-reference.md) |
| `byzantine-flood-relays` | 44 | 82 | 1 | Pass |
| `byzantine-censor` | 49 | 148 | 9 | Pass |
| `byzantine-two-stamps` | 45 | 91 | 1 | Pass |
| `byzantine-forge-replies` | 144 | 483 | 20 | Pass |
| `relay-paused` | 40 | 80 | 3 | Pass, with a stall of 68 |
| `twins` | 72 | 324 | 7 | Pass |

The other `byzantine-*` scenarios, and those above 61 nodes, were not run.
