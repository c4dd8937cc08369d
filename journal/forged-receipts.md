# Forged receipts

Problem: `byzantine-forge-replies` at 61 nodes and 3,000 bulletins/s refused up to a third of the load. Its 20 liars withhold their votes, alter what they
forward, and confirm the next block every 2 ms, naming the root as its source. [dissemination.md](../docs/dissemination.md#repairs) has the resulting rules.

The first guess was the cost of verifying what they send. But a receipt has no signature. A log of each block at its root showed two other causes.

1. **Early repairs.** The first 20 receipts arrived as the block left, so the timeout fell to the slack. Needless copies doubled the bytes of a bulletin, and all eight
   repairs could pass before an honest receipt. The root then counted every route as failed.
2. **Promotions.** A liar that reports a loss through every parent becomes a child of the root, one in each block. As an untried parent it attracted honest members, and lost their next block.
   So a new tree needed a repair for each of about 20 blocks, its relay was replaced after 16, and the next tree began.

Simulated, with the nine seeds of `TestForgedReceiptsCauseFewRepairsAndLosses`. A slow block takes 1.25 times the later median.

| Rules | Copies of a block | Slow blocks among the first 30 | Seeds with a block that gets no quorum |
| --- | --- | --- | --- |
| Before | 58 to 84 | 1 to 18 | 3 |
| A least timeout from recent quorums, doubling intervals up to `f` receipts, and a restart at the next | 52 to 53 | 1 to 19, and 117 in all | 0 |
| **The same, and a promoted member is tried last** | 52 to 53 | 1 to 16, and 46 in all | 0 |

Those runs had 1.5 times the recent time to a quorum. Where the liars are silent, that time is the slowest honest member's, so the factor would postpone needed repairs on busy hosts. It is now 1, plus the slack.
Doubling without the restart still left a block without a quorum.

Not built: ignoring receipts that are provably false, such as those with a hold time above the message's age. A liar can send plausible ones just as early.

## Real nodes

61 nodes on a virtual machine with 32 cores of an AMD EPYC, which other jobs shared. Runs took 5 to 10 s, and times are in ms.

| | p99 | Changes of relay |
| --- | --- | --- |
| `steady` | 50 | 0 |
| Before | 669, 956, and once 31% refusals | 7, 10, 25 |
| The timeouts alone | 531, 153 | 7, 5 |
| Also the promotions, with the factor 1.5 | 68, 181, 199 | 0, 5, 2 |
| The final rules | 63, 94 | 1, 2 |

No run with the new rules had a refusal. In the run with 94, the first two seconds had the changes of relay, and each later one had a p99 of 36 to 61.
The 20 faulty processes took 6.9 cores there, or 0.35 each, and the 41 honest ones 12.4, or 0.30 each. A node of `steady` takes 0.32, so the attack itself adds about 0.6 cores at the liars.

`byzantine-mixed` showed no difference beyond the noise. Three alternating pairs had a p99 of 326, 72 and 232 before, and 145, 93 and 172 after.
Two earlier pairs, beside compilations and tests, had 151 and 248 before, and 519 and 298 after. An idle machine must still confirm that.
