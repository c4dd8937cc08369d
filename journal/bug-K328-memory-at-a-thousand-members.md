# K328: a node of 1,000 took 342 MiB without an attack

**Found by** [a run on separate machines](thousand-on-separate-machines.md#third-cluster), in which three members fell behind. No profile of it exists, so the cause is not established.
On one machine the median node has 100 MiB, and the only large ones were [rejoining under load](bug-K14-large-group-does-not-start.md).

| What grows with the group, at a node of 1,000 that lags or rejoins | Before | Now | Source |
| --- | --- | --- | --- |
| Answers to the rejoin | 84 MiB | 18 MiB, by [F676](bug-F676-rejoin-answers-fill-memory.md) | Heap in a test |
| Locks, each with its own copy of a certificate from its own reply | Up to 120 MiB | 18 MiB, by [K25](bug-K25-common-budgets.md#locks-fixed) | Calculated |
| Links that wait for their order | 40 to 52 MiB | The same | The queue's count in `linkorder`'s tests |
| Receive buffers | 48 MB | The same | K14's profile |
| TLS input buffers | 29 to 41 MB | The same | K14's profile |
| Verification tables | 31 MiB | The same | Calculated |
| Claims, survey replies and reported heights | 8 MB each | The same | Calculated |

The first two rows remove up to 170 MiB of live heap. No group of 1,000 has run with them, so the bug is not shown to be fixed.

**No marked test.** Without a cause there is no trigger to reproduce. The simulator shares certificates between its hosts and has no TLS buffers, so only a real group of 1,000 can measure this.
