# F796: the test of the locks' memory raced with a checkpoint

**Found by** the README's tests on two cores: `TestAbandonedLinksShareOneMemoryLimit/301` measured 52.7 MiB, against a limit of 52.5.

**Cause.** The test measures right after a commit. A checkpoint may then run in the background, and holds the payloads that were in memory when the log rotated, although the engine has since offloaded them.
A heap profile at 44 MiB had 26 MiB of payloads, where the engine keeps 16, and 8 MiB of the snapshot's and the archive's buffers. Forty runs gave 25 to 27 MiB without a checkpoint, and 34 to 50 with one. The limit had no term for that.
The excess is bounded, since only one checkpoint runs at a time.

**Tried.** Snapshot frames of 2 items in place of 16 gave 34 to 48 MiB, which is no gain, and pad more frames. Offloading all payloads of a snapshot would add up to 20 MiB of writes to a commit.

**Change.** The test has two limits, beside 128 KiB for each sender. The heap must fall to 24 MiB, where 40 passed before. Until then it may take 56 MiB, where 40 failed now and then.
The product is unchanged, and [the sum of all buffers](bug-K25-common-budgets.md) is about 290 MiB with this term, not 270.

**Review by a tester: accepted, with one loss.** The old test measured two states with one limit. In 55 runs at 301 members on two cores it saw 25 to 27 MiB 40 times, and 35 to 45 MiB 15 times. None failed, so the 52.7 did not repeat.
The new test failed in none of 58. Failures in six runs of each mutation, three at each size:

| Mutation | Old test | New test |
| --- | --- | --- |
| No lock is offloaded | 6 | 6 |
| The ledger's map keeps the offloaded payloads | 6 | 6 |
| `defaultMaxResidentBytes` of 48 MiB | 6 | 6 |
| The same of 32 MiB | 1 | 6 |
| A checkpoint holds 24 MiB more until its end | 3 | 1 |

So the new test is stricter by 16 MiB for memory that stays, and less strict by 16 MiB for memory that is freed within its wait. Either sees a checkpoint only by chance.
A reliable limit for that needs a test that holds the checkpoint in its first write, which was not written.
