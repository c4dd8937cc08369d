# F224: two tests fail on an overloaded machine

**Found by** a run of `.ci/run` at a load average above 100. Both faults are in the tests.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestClosedEpochDeliversNoCertifiedLinkOffTheClosingsChain` | It took one step of a stream for the whole stream. A step ends with its time slice. | It reads to the end. |
| `TestDeadlineHoldsAcrossAClosing` | It released the votes once another member's `latest` had passed the deadline. After a slow round that is before the true deadline, so the bulletin could be delivered in time. | It waits for the sender's `earliest`. |

The second cause is by reading: 144 runs under load did not repeat the failure, and the failed run did not print the deadline, which the test now does.
The sender checks both its own time and the stamp before it commits, and every path across a closing keeps the deadline.
