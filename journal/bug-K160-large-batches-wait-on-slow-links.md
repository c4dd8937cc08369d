# K160: a large batch waits for over 8 s after a drop in bandwidth

**Found by** other seeds of `TestGroupKeepsTimeAndDeliversAfterADropInBandwidth`: 61 members, uplinks that drop to 1 MB/s. The table has the longest wait of a batch, for the seeds 1 to 8.

| | 64 KiB bodies, all shards forwarded | All three cases | Runs over 8 s, of 24 |
| --- | --- | --- | --- |
| Three phases | 1.9 to 3.7 s | 1.9 to 4.3 s | 0 |
| Two phases | 3.1 to 6.0 s | not run | |
| A batch of a block that expired or missed its stamp keeps its turn, once for each height | 3.0 to 8.8 s | 3.0 to 10.9 s | 3 |
| Also: on slow links the predicted arrival is proportional to the size within a class. Before, a block of 50 KB missed its stamp again and again. | 3.0 to 7.8 s | 3.0 to 11.0 s | 3 |
| Also: a repeated large batch whose link is locked leaves the queue at once. Before, its sender's small ones waited for its turn. | not separated | 2.9 to 9.4 s | 2 |

**Open.** In the run that was traced, a body of 256 KiB leaves a debt that about 20 blocks repay, in 5 s. No other large batch gets a link meanwhile, and those that had
waited since the drop then pass 8 s. Why three phases repay sooner was not traced. They send more blocks, and each repays a share.

**Test.** `TestGroupKeepsTimeAndDeliversAfterADropInBandwidth`, with four seeds. A test of one seed passed or failed with each change of the protocol.
Of 24 runs with the seeds 0 to 7, four passed 8 s. In three of them a batch from the first second after the drop was still pending after 11 s, and the oldest batch was under 8 s again only 6 to 21 s later.
Two of the four had only 64 KiB bodies. Those runs were not traced.

**Wrong guesses.** A margin of a quarter on each predicted arrival shortened no wait by over 0.1 s, and cost up to 12% of the bulletins. The traces showed no attached locks.
