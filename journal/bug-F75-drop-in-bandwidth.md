# F75 and K24: a drop in bandwidth stalls senders and interrupts time

**Found by** an independent model-run check of the history: `TestGroupKeepsTimeAndDeliversAfterADropInBandwidth` had been eased twice. Restored as in d0ba567, it failed
for 4 of the seeds 0 to 5 at 9d898ef. A batch waited 11 s, or a member lost time. The regression in f99e88d only changed which seeds met these causes.

**Causes**, from traces of the blocks, the uplinks and one sender's state at all members. At the drop, a block reaches a third of the members, and the previous certificate is in it.

| Cause | Fix | Test |
| --- | --- | --- |
| Members that had a ready certificate rejected its entry as obsolete. With 24 of them and 37 others, neither the entry nor its confirmation could get 41 votes. | A voter accepts its head and the undelivered ancestors again, unless its promise or a fork forbids that. The model always allowed this vote. | `TestVoterAcceptsACertifiedReadyEntryAgain` |
| Those failures used up the sender's budget of retries, and the relay then dropped the confirmation for good. No sender repeats a certified link, and finishers wait 32 s on slow links. | The relay confirms the head again within a second. | `TestConfirmationIsRepeatedAfterItsSendersBudgetHasEnded` |
| No peer supplies an echo certificate. A sender that missed one waited for its own retry, which the progress of its other batches postponed. | The relay repeats the certificate of a block that expires. | `TestCertificateInALostBlockIsSentAgain` |
| The shards of a 256 KiB body filled every uplink for 0.4 s. Its sender had missed the previous round while it submitted that body, and so lost its time. | Shards leave at the measured rate. None waits over a quarter of `block_lifetime`, since a liar can report a fast link as slow. | `TestShardsLeaveInOrderAtTheRateOfTheLinks` |

The first two are not peculiar to slow links: a relay that dies while it sends a certificate leaves the same split.

**Result.** The restored test passed for 11 of the seeds 0 to 11, with no batch older than 4.2 s. In seed 7 the relay had written 1.2 s of copies before anyone could know of the drop,
and was without time for 90 ms in one of the three cases. At 017b7c1, with other changes merged, 11 of those 12 seeds passed again, and the oldest batch waited 7.0 s.
Then seed 11 had a member without time for 0.2 s, which was not traced.

**Still open, as K24.** No message can pass what the network has buffered, so a large block that is in the tree at a steep drop interrupts its senders' time.
`TestGroupKeepsTimeIfALargeBlockMeetsADropInBandwidth` shows that. A second connection for time messages would help only where connections share the uplink fairly, and was not built.
Slow downlinks, and slow links with faulty members, were not tried: the simulator has no downlinks.

**Cost.** One more certificate after an expired block. A vote on a certified entry can give it a second ready certificate. No format changes. `low-bandwidth.toml` passed once with `--nodes 13 --rate 1500`, and was not run with 61.

## A silent relay

`TestEachSilentRelayInARowCostsAboutOneTimeout/one` exceeded its 90 ms for 18 of the seeds 0 to 47, by up to 59 ms. The failed relay's last certificate had reached only some members.

| Cause | Fix | Test |
| --- | --- | --- |
| The split above | The same vote | |
| The links of about 16 senders share two certificates, but each was counted in full. They seemed to fill the new relay's second block, which then held no batches. | A certificate counts once, as it is encoded once. | `TestSharedCertificateCountsOnceInABlock` |
| A sender had a certificate that the new relay lacked, or the reverse, and nobody repeated that step. Such senders then claimed omission, and had the honest relay replaced. | A new relay repeats the ready entries and confirmations of the last two blocks that it saw. | `TestNewRelayRepeatsTheStepsOfItsPredecessorsLastBlocks` |

With these, 5 of those 48 seeds failed, by up to 10 ms, and 4 at 017b7c1. In the one that was traced, no message was missing: the backlog took 20 ms a block through a new tree.

**Wrong guess.** Senders that repeat their certified ready entries changed no verdict of 12 seeds, and sent more in every retry.
