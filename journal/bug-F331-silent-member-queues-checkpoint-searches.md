# F331: a silent member makes exports time out under a long block lifetime

**Found by** a model-run tester, by reading.

**How it showed.** Three of 4 processes were unchanged, and the fourth was a build that ignores checkpoint searches.
Four `export --prove-complete` commands ran at once at an honest node, each for a day without a near checkpoint. Each row is two runs:

| `block_lifetime` | The fourth member | The exports |
| --- | --- | --- |
| 2 s, the default | Silent | All verified as complete, after 12 to 18 s |
| 20 s | Silent | 7 of 8 ended at the client's timeout of 2 minutes |
| 20 s | Honest | All verified as complete, after 0.1 s |

**Cause.** A search without a near result waits for every reachable peer, for up to a block lifetime, and a node runs one search at a time.
Each of its 4 concurrent exports needs two, and the fetch of past days' checkpoints takes turns too. The last export thus waited for 9 block lifetimes.
By calculation, that is 90 s with the default of 10 s above 100 members, and exceeds the timeout from 14 s on.

| Option | Why not |
| --- | --- |
| End a search after `n-f-1` replies | Tried. The searches no longer queue, but they can miss a checkpoint that only one reachable member has: `TestDayIsFetchedAgainIfItsOnlyHolderWasDown` passed in 6 s once, and had not ended after 34 s in its second run. |
| A fixed timeout below the block lifetime | By reading, it misses the same checkpoints on the slow links for which a group sets a long lifetime. |

**Fix.** Searches take turns at each peer, not at the node. A peer still queues one search of a member, and a silent one holds only its own turn. An export waits for it for at most two block lifetimes, one for each search.

**Test.** `TestSilentMemberDoesNotQueueCheckpointSearches` in `node`.
