# Where a bulletin waits on separate machines

## Question

On 61 machines of 4 cores, two phases were no faster than three, with a third of a core in use. One machine cannot show why, since its trusted time is under 2 ms wide.
The guess: a vote waits until its block's round has surely begun, which costs the width of trusted time in every cycle.

## The trace

A patched build of `c66f5e21` logged each block and vote, for 12 s at 3,000 bulletins/s. The machines were virtual, with a tunnel and a round trip of at least 2 ms. One run each; p50 / p90 in ms:

| Step | `steady` | `byzantine-mixed` | `steady`, with echoes that never wait |
| --- | --- | --- | --- |
| Width of trusted time | 4.3 / 5.5 | 4.6 / 5.9 | 4.5 / 5.6 |
| The block reaches the 41st node | 4.9 / 6.5 | 5.7 / 8.9 | 5.9 / 8.2 |
| A node's sync | 1.1 / 5.2 | 1.1 / 5.4 | 1.2 / 5.7 |
| Its wait for the round or a stamp | 0 / 1.0 | 0 / 3.0 | 0 / 0.2 |
| Cycle | 8.2 / 10.2 | 11.5 / 16.1 | 10.1 / 13.0 |
| The block reaches the last node | 20 / 37 | 31 / 83 | 22 / 38 |
| The last node has synced | 38 / 64 | | 42 / 62 |
| Publish response, p50 | 33 | 50 | 41 |
| Latency, p50 | 86 | 89 | 90 |

**The guess was wrong.** The median vote does not wait, so the voting rule stays.

The slowest hosts decide. On the two slowest, a runnable thread waited 11 and 14 ms for a processor at the median, against 0.5 on a typical one, and a sync took 10 ms against 0.8.
The same eight hosts were the last to sync for four in five blocks. Each hand-off between threads costs them such a wait, whatever the protocol's phases.

## Against the third release

Question: with the later changes against Byzantine senders, how do the two releases compare on such machines, at the slowest node and at the sender? [Performance](../docs/performance.md#separate-machines) has the answer.
