# K180: refusals in three fault scenarios at full size

**Found by** one run of each scenario at `bc5887d`: 61 nodes and 3,000 bulletins/s, on 32 cores of an AMD EPYC without AVX-512 IFMA, whose host was quiet. No answer was wrong.

| Scenario | Publishes that got 429 | A first example, in s after the load's start |
| --- | --- | --- |
| `wipe` | 5,893 of about 119,000 | 11.2 |
| `partition` | 14,747 of about 164,000 | 14.8 |
| `roster-members-down` | 193 of about 104,000 | 21.0 |

`restore`, `kill-all` and `power-loss` passed. The third release was not run beside them, but `wipe` and `roster-members-down` have passed with it.

**Causes,** from a profile and per-node counters of `wipe` on a shared machine.

- The [comparison of fetched links](bug-K92-discarded-branches.md) took 36 core-seconds at the peers, and the replies themselves 6.6. For each reply, 60 peers read one link of every sender.
- 44% of the fetched links were copies, each with its own comparison, because the wait for a comparison counted as a late reply.
- With `f` members behind, every other vote is needed, so cycles rose to 100 to 140 ms. Blocks and windows then stayed small for 7 s. They no longer shrink for busy processors, which is a separate change.

Held deliveries and the checks of signatures, which were suspects too, were not the cause.

**Fix.**

| Change | Effect |
| --- | --- |
| [One rule for the supplier and its timeout](supplier-choice.md), and a search asks the `f+1` peers that proved the last one first | 27 core-seconds of comparisons and 3.5 of replies. `wipe` passed. `partition` and `roster-members-down` still failed, on a busier machine. |
| A peer vouches without a read for links that were confirmed since it was live, if it has kept its quorum | A rollback of a quorum disconnects every node, so no such link is on a discarded branch. A live node already relies on that for itself. Older links and closed epochs are compared as before. |

A voucher does not notice a second branch that more than `f` members have signed without a rollback. Those members could already answer the comparison themselves, and the later comparison of heads still reports the conflict.

**Result,** with all of these changes, in one run each on 32 shared cores: no refusal for an honest sender.

| Scenario | p99 | Slowest catch-up |
| --- | --- | --- |
| `wipe`, 20 s | 0.41 s | 3.8 s |
| `partition`, 50 s | 0.94 s | 4.9 s |
| `roster-members-down` | 1.09 s | 6.4 s |

**Wrong guess.** A reply without a new link first counted as a failure. But a run without a certificate needs `f+1` such replies, and each then waited for a timeout: a catch-up in `partition` took 34 s.

**Tests.** `TestLaterSearchesAskOnlyTheWitnessesWhileThoseAnswer` and `TestPeersVouchOnlyForLinksThatWereConfirmedWhileTheyStayedConnected` in `chainproof`.
`TestRepliesOfVaryingDurationCauseFewCopies` and `TestRefetchReachesDistinctPeersWithoutATimeout` in `catchup`.
