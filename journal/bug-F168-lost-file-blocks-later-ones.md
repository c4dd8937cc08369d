# F168: one archive file that no peer has keeps all later ones from being fetched

**Found by** a model-run tester. Three members had emptied their `archive_dir`, and the fourth lacked only its first file. The three fetched nothing and reported
`history_unavailable`. `apply` advised `accept-history-loss`, and after the fourth had left, the group served 0 of 80 bulletins.

**Cause.** Adjacent missing files are one gap. The node filled it from its start, and gave up the whole gap at the first link that no peer supplied.

**Fix.** The node writes the links before the missing one as a shorter file, and searches for the next supplied link: it probes a random link and the last one of each period,
and bisects below the first that it gets. A call probes about 16 periods, so that copies and removals go on, and the next call continues. The minute before
`history_unavailable` starts only after a pass has reached the end. A damaged file is treated in the same way, and serves its intact segments until it is replaced completely.

**Options not taken.**
- Skipping to the next period gives up the two neighboring periods too, since the peers' files have other bounds.
- Trying every link costs a timeout of about 3 s for each.
- Doubling the step skips supplied periods between two losses.

**Tests.** In `store`: `TestLinksThatNoPeerHasDoNotBlockTheRestOfAGap`, `TestLongGapIsProbedToItsEndBeforeItCountsAsLost` and `TestLinkThatNoPeerHasDoesNotBlockTheRestOfADamagedFile`.

**Cost.** `history_unavailable` comes later: by two failed fetches for each lost period, and by the bisection. The tester's case took 98 s to the advice. A fetch that fails only for a while
leaves more and smaller files.

## A short run between two losses

The probes are samples, so such a run within one period was found only by a later pass, perhaps after `history_unavailable`. A fetch for each lost link would take 35 days for a million.

**Fix.** A peer that cannot read the links of a fetch now names the first certified link of its next readable file. The node adds those hints to its probes, which it tries in ascending order.
A hint removes no probe, and only the at most ten peers of a failed fetch give one each. So a liar can cost one failed probe, and cannot block the search.

**Tests.** `TestSuppliedLinkBetweenTwoLossesIsRestoredBeforeTheGapCountsAsLost` in `store`, whose peer is a second store, with false hints too. `TestPeerNamesALinkAfterItsLostArchiveFile` in `node`.

**Cost.** A new message of 20 bytes, for which the peer reads up to 16 segments, and is charged as for a reply.

**Limits.** A fetch asks ten random peers, so in a large group a sole holder's hint can take several passes.

## Links of other senders within a lost run

`TestLinkThatNoPeerHasDoesNotBlockTheRestOfADamagedFile` failed in 17 of 900 runs. A link is also unsupplied if the later one with its
certificate is lost, and only a random probe found the links of other senders between the two. The search now also probes the first link
of another sender, which costs at most one failed fetch for each gap and call. The unchanged test then passed 800 of 800 runs.
`TestLinksOfOtherSendersWithinALostRunAreRestoredInOnePass` requires it of the first pass.

## A member that returns after a complete pass

It was found only when the next pass reached its links, and `history_unavailable` stayed until then: for up to 6 s for each lost period.
Clearing the report at each connection would let a liar keep the operator from ever giving up the history.

**Fix.** Once a gap counts as lost, each call of a long pass also probes the first link, the last link and the hinted ones of 16 gaps, in
turn. What a member has of a gap includes an end of it, or else the member names its start. Only a restored file ends the report, and
starts a new pass. So a liar must supply links that the node lacks, as before.
With 4 processes and about 50 lost periods, the report ended 4 s after the return, instead of 89 s. That is one run each.

**Tests.** `TestGapStopsCountingAsLostWhenAMemberReturnsWithItsLastFile`, `TestGapStopsCountingAsLostWhenAMemberReturnsWithOneFile` and
`TestPeerThatAnswersOnlyProbesDoesNotKeepAGapFromCountingAsLost`.

**Cost.** Two failed fetches and those of the hints for each such gap and call. The report still lags by one call, of about 16 periods,
for each 16 gaps. Damaged files are not probed in this way: each call tries 16 of them again.
