# The scenarios at their own sizes

Each ran once, on a virtual machine with 32 cores of an AMD EPYC. Times are in ms. No run reported a broken rule of safety, but of most failed runs only the first violation was read.
Of 156 files, 128 ran. The last section names the others.

## The main job, in turn with the fourth release

Runs of 20 s at 61 nodes and 3,000/s, without a refusal. The wait is that of the processors for other tenants, as a share of the time used.

| Version | Wait | `steady` p50 | p99 | `byzantine-mixed` p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| `97a26c95` | 11%, 6%, 4% | 35, 38, 38 | 85, 66, 60 | 68, 47, 38 | 131, 86, 84 |
| `c1aca115` | 28%, 1%, 1% | 73, 39, 39 | 128, 64, 63 | 90, 45, 47 | 209, 114, 92 |

## Byzantine members at 61 nodes

These ran at `1e693ce1`, with waits of up to 15%. The names omit `byzantine-`. Sixty-five passed, with this p99:

| p99 | Scenarios |
| --- | --- |
| Up to 126, twice that of `steady` | `first-start-silent` 38, `silent-relay` 45, `silent` 46, `withhold-votes` 47, `rare-drops` 51, `pick-readings` 53, `withhold-tickets` 58, `withhold-confirmations` 59, `late-stall` 60, `split-tickets` 61, `two-stamps` 62, `slow-relay` 67, `malformed` 67, `replay` 67, `marginal-relay` 68, `first-start` 68, `late-release` 70, `restore` 72, `stalling-relay` 73, `crafted-signatures` 74, `partial-relay` 74, `corrupt-votes` 78, `delay-forwards` 81, `mixed-relays` 83, `false-pongs` 86, `false-rejoin` 87, `invalid-votes` 88, `hide-by-stamps-down` 88, `mixed` 90, `flood` 92, `unconfirmed-links` 100, `reject-all` 103, `hide-by-opening-down` 104, `false-latest` 114, `false-catch-up` 114, `churn-relays` 115, `kill-all` 115, `hide-by-opening` 117, `censor` 117, `hide-confirmation` 121, `backdate` 124, `flood-relays` 126 |
| Up to 1,000 | `starve-victims` 133, `flood-forwarders` 135, `serve-witnesses` 136, `extreme-times` 140, `drop-forwards` 157, `equivocate` 165, `hide-by-stamps` 170, `few-witnesses` 196, `reject-victims` 288, `abandon-locks` 308, `and-crashes` 333, `repeat-echoes` 417, `late-certificates` 460, `repeat-envelopes` 515, `false-rounds` 579, `replay-entries` 760, `hide-confirmation-down` 778, `empty-certificates` 975 |
| With a change of the roster | `stolen-key` 1,483, `ignore-closing` 1,830, `silent-proposer` 2,237, `false-seals` 2,384, `split-closing` 2,520 |

Six failed. Five of them then ran three times, in turn with `174575a7`, which has the fixes of F860 and F861. The waits were 47%, 1% and 4% before, and 33%, 4% and 0% after.

| Scenario | First run | Before the fixes | After them |
| --- | --- | --- | --- |
| `fill-blocks` (F612) | 9% refused | 42%, 31%, 31% refused | 27%, 24%, 22% refused |
| `alternate-stamps` (K200) | 11% refused | 11%, 0.1%, 4% refused | 11% refused; p99 998, 495 |
| `imitate-pauses` | 16% refused | 6% refused; p99 61, 74 | p99 522, 437, 66 |
| `withhold-certificates` | p99 1,370, above its limit | 5% refused; p99 80, 53 | p99 377, 255, 119 |
| `frame-relays` | Never acted | p99 240, 101, 58 | p99 121, 67, 67 |
| `hold-bulk` (F611) | p99 272, above its limit | | |

The fix of F860 removed refusals, but `withhold-certificates` has a higher p99 with it on an idle host.
`steady` for its full minute failed `max_backlog_growth` in the same series, with a p99 of 1,037 and a wait of 13%.

## Load, slow machines and large groups

These ran at `c1aca115`, with waits of up to 3%.

| Result | Scenarios, with their p99 |
| --- | --- |
| Passed | `absent-minority` 45, `relay-paused` 59, `throttled-relay` 78, `relay-failover` 82, `relay-slowed` 104, `mixed` 155, `idle-then-peak` 169, `throttled-host` 207, `silent-and-pauses` 480, `pause` 530, `twins` 649, `partition` 831, `burst` 1,074, `large-bodies` 1,249, `slow-disks` 2,155, `low-bandwidth` (half refused, as it allows) |
| Passed, at 101 to 301 members | `byzantine-delay-replies` 180, `byzantine-forge-replies` 251, `medium-byzantine-silent` 452, `byzantine-drop-replies` 577, `byzantine-starve-leaves` 739, `large-steady` 1,717, `large-byzantine-silent` 3,429, `large-byzantine-mixed` 5,951 |
| Missed a limit of speed | `relay-killed`: a stall of 132, not 100. `three-sites`: p99 194, not 100. `kill-minority`: a catch-up of 13.6 s, not 10. `large-restart`: 19.7 s, not 15. |
| Refused or timed out | `batch` 77%, `eight-cores` 2%, `four-cores` 25% with 146 refusals of time, `medium-bandwidth` 59 timeouts (F628) |

## Faults, on a busy host

These ran at `c1aca115`. Other tenants took about 30% of this machine when that was measured, and the small groups ran five at a time, so the failures show little. They need a run on an idle host.

| Result | Scenarios |
| --- | --- |
| Passed, at 4 to 13 members | `combined`, the three `restore-group` files, and `busy-locks`, `false-comparisons`, `false-losses`, `false-offers`, `large-locks`, `late-offers`, `oversized-losses`, `proposer-locks` and `replay-losses` |
| Passed, at 61 | `upgrade`, `leap-second`, `restore`, `power-loss`, `lying-sources` |
| Failed `availability` with 429 | `late-wipe` 3%, `moving-sources` 35%, `ntp-era` 23%, `false-leap` 2%, `kill-all` 3%, `wipe` 20% |

## Not run

`asymmetric-delay`, `bad-counter`, `byzantine-soak`, `checkpoint-false-peers`, `checkpoint-start`, `corrupt-archive`, `corrupt-everything`, `corrupt-log`, `failed-sync`, `full-disk`, `kiss-of-death`, `large-mixed`, `long-absence`, `lose-quorum`, `moving-byzantine`, `moving-faults`, `moving-wipes`, `retention-crash-and-wipe`, `rollover-restart`, `roster-crash-and-wipe`, `roster-expel-and-add`, `roster-members-down`, `slow-catch-up`, `split`, `stalled-subscriber`, `thousand-lying-sources`, `thousand-steady`, `too-many-bad-sources`.
