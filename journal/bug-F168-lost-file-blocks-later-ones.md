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
- Asking a peer for its next height would need a new message, whose answer a liar controls.

**Tests.** In `store`: `TestLinksThatNoPeerHasDoNotBlockTheRestOfAGap`, `TestLongGapIsProbedToItsEndBeforeItCountsAsLost` and `TestLinkThatNoPeerHasDoesNotBlockTheRestOfADamagedFile`.

**Cost.** `history_unavailable` comes later: by two failed fetches for each lost period, and by the bisection. The tester's case took 98 s to the advice. A fetch that fails only for a while
leaves more and smaller files.

**Limit.** The search samples. A short run of supplied links between two losses within one period is found only by a later pass, and so is a member that returns during a long pass.
`TestSuppliedLinkBetweenTwoLossesIsRestoredBeforeTheGapCountsAsLost` shows the first case, and that a later pass restores the link.
A fetch answers only for the height that it names, so only a fetch for each lost link proves that none is supplied. That is about 3 s a link, or 35 days for a million, during which
no operator could give up the history. An exact search needs a message that lists a peer's heights, with a budget against a liar. It was not attempted.
