# Unique stamps

**Problem.** A bulletin takes about 5.6 cycles. Echo certificate `k` reaches the sender with block `k+1`, so its ready entry is in block `k+2`.
[The model](confirmation-model.md#the-variants) found a sound way to let the relay derive that entry for block `k+1`. Nobody had timed it with faults.

**Recommendation: do not keep it.** It lowers the median by 25 to 29% under load. It leaves the p99 with 20 faulty members unchanged, doubles the
typical interval, and breaks the promise of [`not_after`](deadlines.md). The code is the commit "Prototype: unique stamps, with ready entries that the relay derives", on `185b006`.

## The design

| Part | Rule |
| --- | --- |
| Batch | It also signs its height, its predecessor and its stamp. |
| Echo certificate | It is valid if its own stamp lies within the batch's. Then `f+1` votes meet the deadline, and both bounds prove what they prove today. |
| Ready entry | It is unsigned, is a function of the batch or opening entry, and names no certificate. A node pools one only if it holds that subject, since anyone can build them. |
| Relay | It queues the ready entries when it verifies a certificate, and at the start of its term. Senders submit them only in a retry. |
| Voter | It echoes a batch under the promised opening entry, even before that is certified. Forks of ready entries cannot occur, so their proofs and the abstention are gone. |
| Deadline | The signing time plus the greatest of 10 ms, three cycles, and the mean and four deviations of the sender's earlier delays. Bulk batches have their own estimate. |
| Submission | A batch leaves when it is signed, and not with the vote. It takes the packet that the ready entry took. |

The single lock of step 2 was not built: step 1 needed no change to the ready locks.

### A cheap miss

An opening entry costs three cycles and up to 0.5 s today, and the batches are packed again only after its delivery. A *renewal* costs two cycles:

- The sender sees a late certificate, or a change of relay that leaves too little time. It then submits an opening entry together with new versions of
  all batches that have no link, and one block carries them all. They get twice the allowance, or their age if that is longer.
- Each version has the same sequences and payload. A chain has each sequence once, so no bulletin is delivered twice, and no id is looked up again.
- A faulty relay can show the voters a timely certificate and the sender a late one. The sender asks three voters that reject its opening entry, adopts their link, and renews the rest.
- From four undelivered opening links on, the usual backoff applies.

These options were reasoned about, not built:

| Option | Why not |
| --- | --- |
| After a miss, the sender signs a ready entry as today | A hidden timely certificate then gives one batch two stamps, which is the fork of `e9c0a3f`. |
| A late batch becomes an empty link | The same fork, between the empty link and the full one. |
| The relay picks the deadline, and the echo lock covers it | Narrower, but each failed block splits the locks of all its senders, and a faulty relay chooses their widths. |

## Figures

61 nodes and 3,000 bulletins/s on one virtual machine with 32 AMD EPYC threads, whose host had other load. Runs of 10 to 12 s, in turn with `185b006`:
`quorate-harness run scenarios/NAME.toml --duration 10s`. Times are in ms, as the median of the runs and their range. No run violated a promise.
Both commits miss the limit of `three-sites`. *Renewed* is the share of bulletins that were signed again.

| Case, runs | Commit | p50 | p99 | Width p50 | Width p99 | Cores | Renewed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `steady`, 6 | today | 85 (80-110) | 134 (116-308) | 19 | 42 (39-113) | 23.0 | |
| | unique | 60 (58-67) | 106 (90-116) | 36 | 63 (58-67) | 22.7 | 0-0.02% |
| `byzantine-mixed`, 6 | today | 86 (84-102) | 184 (154-246) | 20 | 59 (48-91) | 15.3 | |
| | unique | 64 (58-66) | 177 (141-241) | 38 | 142 (111-269) | 15.8 | 1.4-5.8% |
| `three-sites`, 3 | today | 171 (167-186) | 237 (226-336) | 53 | 91 (88-128) | 16.0 | |
| | unique | 129 (129-130) | 204 (202-217) | 104 | 185 (184-202) | 14.1 | 1.0-1.8% |
| `relay-paused`, 3 | today | 78 (75-84) | 143 (142-199) | 17 | 55 (53-72) | 25.1 | |
| | unique | 57 (56-58) | 120 (118-128) | 35 | 97 (92-102) | 24.5 | 1.8-2.1% |
| `relay-killed`, 3 | today | 77 (74-85) | 128 (118-147) | 17 | 42 (40-50) | 22.8 | |
| | unique | 55 (54-57) | 99 (97-102) | 33 | 64 (61-64) | 22.6 | 0.6-0.7% |
| Lone bulletins, `--rate 4`, 3 | today | 32 (30-33) | 49 (46-52) | 2.6 | 12 (8-21) | 4.7 | |
| | unique | 29 (28-31) | 43 (41-53) | 23 | 29 (28-38) | 4.6 | 0 |

- The relay's faults came every 4 s, not every 8 s. The longest stall did not change: 84 to 90 against 90 to 99 ms for a pause, and 56 to 70 against 50 to 62 ms for a kill.
- The two rows of `three-sites` come from different sandboxes. The lone runs have about 40 bulletins each, and their prototype still sent batches with the vote.
- Neither commit meets the target width of 25 ms here. Today's p99 is about 0.3 of the latency's p99, and the prototype's is 0.6 to 0.9.
- On a machine that was overloaded many times, 7 nodes renewed 13 to 21% of their bulletins.
- Separate machines, large bodies, slow links and catch-up were not timed.

### The deadline

`steady`, one run each unless a range is given. The rows with one run come from a noisy host, so only their widths and misses are shown.

| Batch leaves | Cycles, deviations | Width p50 | Width p99 | Renewed | Latency p50 |
| --- | --- | --- | --- | --- | --- |
| With the vote | 2.2, 3 | 35 | 145 | 4.5% | |
| With the vote | 3, 4 | 37-45 | 69-148 | 0.3-1.3% | 63-78 |
| With the vote | 4, 6 | 70 | 194 | 0.2% | |
| With the vote | 10, 10 | 105 | 311 | 0 | |
| At once | 2, 4 | 40 | 147 | 1.6% | |
| At once | 3, 4 | 35-39 | 58-67 | 0-0.02% | 58-67 |

Sending at once does not help today's protocol: its p50 was 79 to 88 ms against 80 to 97 ms, and its p99 135 to 161 ms against 116 to 218 ms, in three runs each.

## Checks

- The model of `a917977`, with the new echo rule and a panic in place of the fork, satisfies all six properties in every deep configuration of step 1. It has no deadlines.
- The simulator passes 8,000 schedules, and an earlier version passed 12,000 others. A new check requires one outcome for all versions of a payload.
- `TestByzantineScenariosPass` passes. So do `wipe`, `late-wipe`, `restore`, `kill-all` and `corrupt-everything` at 7 nodes, and `twins`, `power-loss` and `partition` passed at 10 with an earlier version.
  The harness verifies proofs in each run.

## What keeping it would cost

- **`not_after`.** Today a bulletin is dropped at its deadline without a quorum, because only its sender can sign the ready entry. Here, a batch that has left the sender can be
  finished by anyone. In all four outages of `TestDeadlineThatPassesInAnOutageDropsTheBulletin`, the halt is delivered and not dropped. Its stamp still ends by `not_after`.
  Signed ready entries for such batches would restore the promise, but then both protocols stay, with the fork code.
- **Formats.** Batches, ready entries, the log, the archive, proofs and exports all change, and the prototype reads none of the earlier ones. Both Go and the second verifier
  would keep two forms of each entry for good, with new vectors and specifications. Undelivered signed links at the upgrade need the old voting rules, or a change of epoch.
- **Catch-up.** A ready certificate no longer vouches for the echo certificates below it. A reply takes `q` checks for each block in it, and not about `q` in all.
- **Cutoffs.** `latest` is later, and may follow the delivery. A bulletin must be sent about three cycles before a cutoff to count as before it.
- **Tests.** `TestHealthyGroupNeedsNoRetry` and `TestDropInBandwidthCausesNoStorm` forbid the reopening that is now normal. One case of the simulated forwarders sends 9.1 copies against a limit of 9.
  The acceptance test of a late release by a paused sender finds no such release.
- **Code.** 641 lines added and 442 removed outside the tests and the harness, before any compatibility.

## Wrong guesses

- **That misses would make the variant slower under faults.** With renewals, a paused or killed relay has a lower p99 than today. The cost is in the intervals.
- **That a nearer deadline gives narrower intervals.** Above about 1% of misses, the renewed bulletins set the p99 of the width, and it rises.
- **That one signature less would free processors.** The relay sends the next block as soon as it can, and the nodes use the same 23 cores.
- **That only `latest` can be missed.** In the simulator, voters with wider clocks than the sender's also put the certificate before the batch's `earliest`. That bound has its own estimate.
- **That the variant removes code,** as the model's page expected. The renewal and the estimates are larger than the fork handling.

Reconsider it if the p99 under attack falls to that of a steady group, and users then prefer a fifth less latency to narrow intervals and a local drop.
