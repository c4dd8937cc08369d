# K26: honest relays are replaced in runs under a backlog

**Found by** the project's own scenario runs. **Fixed** by [the estimate of a member's own load](own-load.md), after the attempts below. [F100](bug-F100-lost-block-stalls-later-terms.md) ended one cause. [Another](bug-F75-drop-in-bandwidth.md#a-silent-relay)
was that senders who had missed a relay's last certificate blamed its successor.

**What remained.** When all uplinks or hosts become slower at once, but not slow enough for the probe, no relay meets the allowance. A member cannot tell that from a faulty relay
except by trying others, and the first five failures lengthen no timeout. `TestBacklogReplacesNoRunOfHonestRelays` in `sim` shows ten changes in 4 s.

**Attempts**, in the simulator, with 61 honest members and 24,000 bulletins in 8 s. Each cell has the changes of relay and the delivered bulletins of one seed.

| Variant | Uplinks of 17 MB/s | Of 7 MB/s | Pauses of up to 100 ms |
| --- | --- | --- | --- |
| As it is | 11, 14,561 | 10, 5,495 | 15, 23,607 |
| Five doublings for failed terms, and not two | 11, 14,561 | 10, 5,495 | 15, 23,615 |
| The same, from the fourth failure on | 10, 14,658 | 10, 5,710 | 11, 23,474 |
| A term that ends in its warm-up gives a reference too | 10, 14,757 | 10, 5,837 | 15, 23,540 |
| No change at all, with the requests dropped | 0, 12,157 | 0, 3,315 | 0, 23,533 |

None was kept: each gives faulty relays more time, for almost nothing.

**Wrong guess.** The changes were expected to cause the refusals. Here a fixed relay delivers less, so the capacity causes them. These runs charge no processor time for a change's `2n²` messages,
which may matter on two cores. The `byzantine-*` scenarios that failed there were not run again.

**Two more failures at 61 nodes**, at `a8df6d6`, in single runs beside a few other tests. Neither was traced, or repeated.

- `byzantine-unconfirmed-links` had 14 changes within 4 s of the attack's start, and 6,246 refusals. The behavior is new, so the second release has no figure. The finishers' blocks for 20 senders may add to the backlog.
- `roster-crash-and-wipe` had 11 changes in 6 s, from 15 s after 20 disks were wiped, and 449 refusals. The second release passed it once, so this may be a cost of the corrections.
  The wiped nodes were probably fetching their history then, and now also fetch the synchronization log and review release times.

**The first of them, traced.** Its refusals all fall into the first seconds, in which 20 senders each have a window of links certified. A profile found [F205](bug-F205-release-reviews-prolong-a-backlog.md).
After that fix it passed on a quiet machine (p99 511 ms, 14 changes), and had 3,411 refusals beside other tests, at a load average of 58. Two attempts were undone, both measured with the data in memory:

| Attempt | Result |
| --- | --- |
| No judging of the relay, before F205's fix | 5 changes in place of 16, and a p99 above 1 s in both runs |
| A finisher's block also confirms the other overdue senders | A p99 of 266 and 649 ms, against 275 and 528 without it |

**The second** failed once more at `a3894df`, while other jobs stalled the disk, and then passed twice with its data in memory. The cause of its first failure is not established.

It failed again at `a65b0ad`, on an otherwise idle machine, with 709 refusals. They began at the busiest sender, 5 s after the second change, whose pause had lasted 3.7 s.
The relay had changed about three times in the second before the pause ended, while the 20 wiped nodes started. That those changes caused the refusals is not established.

In three runs each at `c4ed404` and `84cf6bb`, in turn, both failed once, while their host was busy. But the pauses of the first two changes were 2.0 to 5.5 s against 1.0 to 1.5,
so the corrections had lengthened the backlog that follows them.

The longer pauses were [F322](bug-F322-reports-pause-honest-peers.md). With its fix the scenario passed three runs of three, and `84cf6bb` one.
