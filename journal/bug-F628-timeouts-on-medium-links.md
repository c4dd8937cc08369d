# F628: publishes time out on links that carry half of the load (open)

**Found by** `scenarios/medium-bandwidth.toml`, in which about 0.6% of publishes get 504 in place of 429.

**Cause,** from the simulator with the harness's body sizes, and links of 7 MB/s for 10 s. Small batches fill each block, so it has one bulk batch, and a
rotation of the bulk senders takes about 4.5 s. The busiest sender has signed four to six bulk batches before its window shrinks, and each waits for
its own rotation. A signed batch cannot be refused. Changes of relay then lower the throughput to a third.

Each row has eight seeds. Both attempts were undone, since they deliver less and leave little margin.

| The relay | Runs with a request above 10 s | Longest request | Mean bulletins | Mean changes in the 10 s |
| --- | --- | --- | --- | --- |
| Today's rotation | 1 | 10.8 s | 16,600 | 1.0 |
| Adds the oldest bulk batch that has waited 1 s to each block | 0 | 9.4 s | 15,500 | 1.9 |
| Gives that batch the turn in two blocks of three | 0 | 9.7 s | 16,100 | 1.3 |

**Untried.** A sender that signs no second bulk batch while the relay's last block is overdue would leave those requests refusable.

**Marked test.** `TestOverloadedLinksRefuseRequestsBeforeTheyTimeOut` has 25 members on links of 4 MB/s, and the busiest sender signs six bulk batches as they slow down. Four of six seeds then have a request above 10 s,
and two without those batches. The test tries up to 16. With 61 members and 7 MB/s three of six seeds have one either way, at about four times the cost.
