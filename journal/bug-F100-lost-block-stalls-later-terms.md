# F100: a lost block stalls the relay's later terms

**Found by** a test: `TestDeadlineHoldsAcrossAClosing` failed in up to half of its runs on a busy machine, at 84cf6bb too. It drops all votes for 2 s. The group then needed over 4 s to deliver again.

**Causes**, from a trace of the blocks, submissions and votes.

- A relay ignores a submitted entry that is in a block in flight, and sends no second block for 1 s. That included the blocks of its earlier terms. In a small group the same members win every few
  terms, so each such term was fruitless, doubled the timeouts, and caused the next change.
- A block that expired without any certificate was never retried. The retry ran while its tally was still in the list, and so took its own entries for in flight.

**Fix.** A new term counts no earlier block as in flight, though late votes still certify it. The retry runs after the tally is removed.

**Tests.** `TestNewTermDoesNotWaitForTheLostBlockOfAnEarlierOne` and `TestBlockWithoutVotesIsRetriedOnceItHasExpired` in `relay`. The unchanged test of the closing passed 48 of 48 runs, 16 at a time.

**Cost.** An entry can be in two blocks of one relay.
