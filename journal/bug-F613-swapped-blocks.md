# F613: swapped blocks and false rejections fail every sender's confirmation

**Found by** a [model-run check](most-harmful-behavior.md), which also gives the symptoms and the cause.

**Fix.** Two rules, neither of which changes a message or a voting rule.

- A voter defers a block that confirms a lock which an earlier block or certificate of the same relay will supply
  (`Ledger.HasMissingDependency`). It takes its time and decides only afterwards, so the wait equals a delay in the network, and the
  model needs no change. The wait ends after half of `RelayTimeout`. A missing lock alone starts none, or a faulty sender could delay
  every vote with a lock that only the relay has.
- If all locks of a sender are from this relay, its first retry after each delivery attaches no locks, and costs neither `linkTime` nor a pause.

Each row is one run of 8 s at 61 members and 3,000 bulletins/s, on a shared host. The 20 liars act as in `fill-blocks`, but send
no large batches, and no blocks as the relay. Times are in ms, and steal in core-seconds. The two rules were not measured apart.

| Code | p50 | p99 | Changes of relay | Steal |
| --- | --- | --- | --- | --- |
| Before | 48 | 695 | 23 | 14 |
| After | 48 | 203 | 9 | 11 |

In three traced runs of `fill-blocks`, the missing part ended 261 of 265 waits, and the timeout 4.

**Limits.** A voter that lacks both the block and its certificate, or an earlier relay's lock, still rejects at once. Most traced
rejections were in handovers, where every retry is still charged. Neither rule applies on slow links. With both on there, and with the
order by bytes of [F612](bug-F612-full-blocks.md), one run of `TestGroupKeepsTimeAndDeliversAfterADropInBandwidth` failed.

**Cost.** A faulty sender gets one uncharged retry for each of its deliveries. Each block adds a pass over the voter's recent blocks.

**Tests.** `TestSwappedBlocksAndFalseRejectionsDelayNoSender`, `TestVoteWaitsForAMissingBlockOrCertificateUntilItsTimeout` and
`TestFirstRetryOfThisRelaysLockIsNotCharged`.
