# Budgets for floods (K314, K315, K321, K25)

**The rule.** What a faulty member sends is charged to that member, and all of them together get a small, fixed rate. What a node has asked for is free.
An honest member keeps what it sends for others within its own least share at the recipient. [F500](bug-F500-reflected-replies-pause-honest-members.md) and
[F501](bug-F501-forwarded-submissions-pause-witnesses.md) broke the last part.

**Found by** model-run checks. `flood-relays` had a p99 of 447 to 633 ms and 10 changes of relay at 61 members. On separate machines, 301 members refused 82% beside `flood`.

## The trace

Real nodes at 3,000 bulletins/s, with counts by peer and kind at each honest node. The machine ran other work, and gave a group 8 to 21 of its 32 cores.
`steady` had a p99 of 86 and 113 ms there. So the counts are results, and the latencies are not.

| For each honest node, before and after | `flood-relays`, 61 | `flood`, 61 | `flood`, 151 | `repeat-envelopes`, 61 |
| --- | --- | --- | --- | --- |
| Read from the liars, MB/s, with the first bursts | 17.7, 3.8 | 7.9, 3.1 | 9.5, 4.5 | |
| Their blocks and pushes processed, MB/s | 4.6, 0.9 | 2.2, 0.3 to 0.5 | 3.2, 0.7 | |
| Their envelopes read in a second | | | | 8,000 by calculation, 712 |
| Changes of relay | 13, 2 to 15 | 4, 2 to 3 | 4, 3 | not run, 1 to 5 |
| The liars' own cores, of all nodes' cores, after | 5.5 of 19.7 | 4.2 of 15.4 | 6.4 of 19.0 | 8.5 of 19.3 |

The causes:

- **A dropped block cost its sender 2 ns a byte,** out of half a core. That admits 250 MB/s.
- **Each peer had a burst of two windows,** 80 MB for 20 liars, and a relay paused only exposed members.
- **A block below 256 KiB paid nothing for its lock,** and larger ones shared 4 MB/s. Every member then pushed, finished and delivered those. A delivered body of zeros takes six times its size in each JSON stream.
- **One undelivered link kept 256 later blocks in `recentBlocks`.** Each late certificate replayed them all, so a block took 1.2 ms in the engine. It takes 0.14 to 0.4 ms without them.
- **A short useless message cost 5 µs,** and needs a wake-up.
- **Honest relays were replaced for late cycles** (`judgeRelay`), on processors that the above had filled. The liars complain too, and a third of the successors are liars.

## The changes

| Change | What it bounds |
| --- | --- |
| Deferred and dropped blocks, and dropped supplies that answer no request, count as unsolicited. A useless message counts as 4 KiB. | 2 MB/s and 500 messages a second, and then the connection is not read |
| The burst falls to 352 KiB for each peer once all have used two windows, also at the relay | The first second |
| A side block costs 200 ns a byte, and two cycles. Large ones are spaced. The previous relay pays that after a block lifetime. | 1 MB/s of locks |
| An unrequested message with several certificates is charged before its verification | One core by the prices |
| A member limits its own pushes to all, and its large side blocks without a quorum | Its debt at a flooded peer |

In the simulator, 301 members with half a core each get 100 MB/s from 100 liars (`TestFloodOfBlocksDelaysNoRelay -members 301`). The p99 is 116 ms without the flood.

| | Read in seconds 1, 2, 3, MB/s | p99, ms | Changes |
| --- | --- | --- | --- |
| Before | 95, 99 | 130, 143 | 0 |
| Pauses, with the earlier tree | 70, 5 | 326, 1,105 | 1 |
| Deferred blocks count too, and the tree replaces silent forwarders | 51, 11, 3 | 253, 127, 135 | 0 |

That case misses the test's limits, which hold at 61 members. The simulator prices a byte at 2 ns and has no disk or collector of garbage, so it understates the earlier cost.

## Wrong guesses

- **That a pause is free.** A paused liar neither votes nor forwards, so a flood turns into a silent third within a second. The liars could always do that, but `flood` did not, and its first second is now slower.
- **That a paused connection holds little.** Its sender's kernel took 4 MiB. At 151 members on one machine TCP ran out of memory, and all connections lost packets: a quarter of the publishes failed. With `TCP_NOTSENT_LOWAT` none did, in one run each on a shared host.
  The receive buffer can still hold 1 to 3 MB. `TCP_WINDOW_CLAMP` during the pause halved that in an experiment, and was not built.
- **That only liars send blocks without being the relay.** After two quick changes, an honest relay was paused for its last blocks. And three members followed a faulty winner that the others had exposed,
  paused the honest relay for 27 s, and stopped being current. Hence the block lifetime after a term, and `IsCandidate`. About four liars in each term can show such a ticket, and are then not paused for blocks.
- **That a side block may cost two of the current cycles.** At cycles of 400 ms, a finisher's second block waited for up to 10 s. The price stops at four least cycles.

With all honest votes needed, one more fault showed. A handover lasted four timeouts of the moment of the change, 26 s on that host. One voter had deferred the old relay's locks, so no finisher succeeded
and no poll got a certificate. All members held their deliveries for 12 s, and the proofs' release times preceded them. A handover now ends within a quarter of the maximal lag (`TestHandoverEndsWithinTheMaximalLagWhateverTheTimeout`).

## Cost

Members that relay for themselves share 1 MB/s, and no chain above 304 KiB is pushed to all. An honest member's large batch for the witnesses, or its late window, can get it paused at a flooded peer for seconds.

`flood-relays` and `abandon-locks` were adapted, since their blocks and pushes no longer arrived. So was the preparation in `TestMembersStayCurrentWhileSendersReplaceTheirLocks`, which now bypasses the budgets.

## Open

- **The p99 is not shown to be within twice that of `steady`.** The last runs of 10 s had 203 ms for `flood-relays`, 272 for `repeat-envelopes`, 295 for `flood` and 428 for `flood-forwarders`, with 113 for `steady`.
  The first seconds set each. In `flood`, one member lacked the last certificate of the exposed relay, and fetched it 260 ms later. In `flood-forwarders`, the entries of the first relay's last block waited 400 ms for a second change.
- **The relay reads 250 MB/s of submissions that enter no block,** or of pushes, and twice that in the first ten seconds (`TestSubmissionsThatEnterNoBlockTakeASmallShareOfTheRelay`).
  A common rate with a refund for each included entry was considered. Under overload the honest senders repeat over 50 MB/s by calculation, and witnesses may forward 31, so it would delay their votes or gain little.
- Short valid messages still share half a core by the prices. A lower share needs lower rates for all that honest members send for others.
- Each liar's first message is read whatever its size, and about 0.5 MB before its pause.
- A faulty sender may publish 32 MB/s through the relay, as any sender may.
