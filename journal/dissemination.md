# One tree, and one rule for peers

## The problem

There were two trees. That of blocks (`fanout`, with its policy in `node`) learned over hundreds of messages, had a second mode above 100 members, and
timed its repairs by votes. That of time rounds drew forwarders for each round and learned nothing. The simulator ran neither the first nor the rules
that defer and pause peers. With a drawn relay, changes of relay are routine, so a tree must be good from its first block.

Unless stated, figures are from the simulation in `internal/dissemination`: a copy takes its sender 50 µs, a hop 0.1 ms and a jitter, a vote 5 to 10 ms. The last `f` members are
faulty and never vote, so a quorum needs every honest member. A quorum takes 9.6 ms at 61 members without faults, and 11.5 ms if the `f` are merely silent.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| How does the root learn of a loss? | A receipt that leaves with the vote and states its hold time (`5515b51`) | No extra write, but the timeout is twice the time to a vote. The first block of a new tree took 30 ms with 20 members that drop. |
| | A receipt on arrival (`6f4f399`) | 14 to 20 ms. It costs each member one short message for each envelope: 25.7 messages a bulletin against the old tree's 23.1, in one harness run each at 1,000 a second on a busy machine. On 61 separate machines of 2 cores at 3,000 a second, packets bound the relay: p50 / p99 were 145 / 227 and 130 / 205 ms, against 106 / 174 and 107 / 162 with receipts and repairs off. |
| | **With the vote, and on arrival only after a member has got a new parent** | One packet for each voter and cycle. A new tree's first block stays as quick, and a later loss takes 30 to 36 ms once for each pair. Liars that drop one copy in 50 slowed 4, 13 and 43 of 1,000 blocks in three seeds. |
| How does a new relay start? | Direct copies until a forwarder has proved itself | Not built. A liar can behave until it is trusted. On a slow uplink 52 more copies would outlast the block, and the root does not know its uplink yet. |
| | Probes that warm the successor's tree | Not built. A liar can tell a probe from a block, and the draw has no successor in advance. |
| | **A random tree, and quick repairs** | Above. In ten seeds, at most 7 of the first 60 blocks took over 1.5 times the healthy time. |
| Who is blamed? | The forwarder, by a majority of its leaves | Rejected in `scale-tree.md`: faulty leaves frame it. |
| | **The pair of member and parent** | It also groups by site. At three sites 15 ms apart, a random tree is expected to give 12 members a forwarder at the third site, and 1 or 2 had one after 400 blocks. |
| How do votes return? | Through the forwarders above 100 members | Removed, with its HMACs, timers and refunds, and three ways to attack it. The relay now reads `n` votes and `n` receipts a block. **Not measured on separate machines at 301 or 1,000.** |
| | **Directly** | |
| What authenticates a copy? | The relay's signature and trusted time | A signature check at each leaf, and time rounds have no trusted time. |
| | **An HMAC for each member, keyed at connection** | No private key and no clock. |

## Mechanisms that were removed again

Each mechanism was disabled in turn. These changed no test and little in the figures, and were deleted:

- Repairing first the members that had needed it least.
- Preferring proven forwarders for a repair. At 1,000 members, 10 of 60 blocks were slow without it and 11 with it.
- Removing a forwarder from the root when it loses its last child, with two flags that kept it and silent members from returning.
- Exceeding the repair budget while a quorum of receipts is missing.
- Sending the largest branch first.

The pacer for slow uplinks was not carried over, since it needed the engine's bandwidth probes.

## Slow links

`low-bandwidth.toml` passes on the first release, and failed with this tree and the first version of the drawn relay (`4f69207`). A shortened run at 1,000 bulletins a second, on an overloaded machine,
had 18 to 20 changes of relay and 78 to 1,374 refusals for lack of time, and the first nodes to refuse had been relays. Without repairs it had 19 and 143. Copies paced at a fixed 0.9 MB/s made it worse.

## Members that missed blocks

With 20 forwarders that drop but vote, the p99 of each second grew from 260 to 4,400 ms. The tree's own simulation did not show it, because its jitter was below the slack.
`go test ./internal/sim -run PastFaultyForwarders -v -first-seed 1` (and 2) does: 61 engines under load, hops of 0 to 8 ms, and a forced change of relay each second.
A loss counted as a delay of a few tolerances, as jitter does. So members stayed below a dropping forwarder or returned to it, until their repair budget was spent.

| With 20 that drop, two seeds | Missed copies | Fetches | Copies from the root | Median time to the last honest arrival |
| --- | --- | --- | --- | --- |
| Before | 18, 7 | 48, 16 | 15.8, 13.8 | 52, 47 ms (19 without faults) |
| Receipts name their source, one loss moves, references, and no trial of a forwarder that loses | 0, 0 | 18, 2 | 8.6, 8.4 | 20, 20 ms |
| Also later messages repaired at the first loss | 0, 7 | 0, 1 | 8.3, 8.7 | 19, 20 ms |
| Also no copies of obsolete blocks (below) | 0, 0 | 43, 3 | 8.0, 8.0 | 19, 19 ms |

The first three changes alone left the median at 48 ms: each member still tried each dropping forwarder once, for three blocks. Repairing later messages early cut the fetches of six runs
(dropping and starving) from 83 to 11. The 7 missed copies were not traced. The final code missed none in 25 runs, and its fetches vary from 0 to 43.

Most remaining copies came from replaced relays, for which forwarders refuse to work: up to 66 copies of a block, and 48 of one of 84 kB. With none of these the root's mean was 8.0,
but a trace of the harness showed blocks that 48 to 59 members had, and the others never got. So copies now stop only for a block that no quorum has. Applying that rule to every root but the current relay was rejected, since it could starve a member that relays for itself.

Alternating runs of the harness on an overloaded machine (load average 50 to 90) showed no gain: at 1,500 a second for 4 s, the p99 was 1,284 ms, infinite and 594 ms, against 1,279, 910 and 745 ms before.
They had 9 to 24 changes of relay, and fault-free runs had as many. That was before the quorum rule above. In a quieter run, the blocks of the last 1.9 s all reached all 60 members, with 8 copies from the root.

A new root with cold connections and blocks of 150 kB (`TestRepairsSpareASlowRoot`) sent 9.3 copies without faults and 14.9 with 20 that drop. It now sends 8.1 and 8.3,
and the quorum with faults takes 63 ms instead of 90. Without faults it still takes 34 ms, so repairs do not explain a slow start there.

No socket option keeps a connection warm. tcp(7) has only the system-wide `tcp_slow_start_after_idle`, and the kernel's `tcp_slow_start_after_idle_check` skips BBR, the test machine's default, anyway.
`SO_RCVBUF` might open the first receive window, but ends its autotuning. It was not measured, since that machine's kernel has no `netem`, and is not set.

## Wrong guesses

- **That a receipt on arrival is off the critical path,** since the relay waits for votes meanwhile. See above.
- **That the (f+1)-th receipt is a safe reference for delays.** Liars that delay a third of the honest members and confirm late themselves are a majority. In 2 of 10 seeds all 500
  blocks stayed slow. The reference is now the (f/2+1)-th. One seed of ten at 25 members then still stayed slow, probably because nearly all five forwarders were faulty. That limit remains.
- **That a quorum of receipts means that nobody waits.** Liars confirm and do not vote. An honest member whose repair budget was spent then blocked the relay for good.
- **That a slack proportional to `n` fits.** At 1,000 members it was 32 ms, a loss counted as a small delay, and all 60 blocks stayed slow. It now follows the copies on a path.
- **That the recent time to f+1 receipts can bound the timeout from below.** It includes the timeout when forwarders fail, and the two raised each other to 600 ms. The root's children give a time without that loop.
- **That a forwarder must never pay for a useless envelope.** Then any member can send them at any rate. It pays now, and what it forwards for roots other than the relay is too little to have it paused.
  A faulty current relay can still have honest forwarders paused while it floods through them. It could saturate their uplinks anyway.

## Budgets

Five budgets for bulk messages (own share, dilution by the waiting peers, side relays, the standby, large messages) became three max-min fair shares by class of peer, and one common burst.
A peer over its backlog is paused by the transport instead of holding its connection's goroutine and buffer. The budget for invalid envelopes and the refunds for replies are gone.

`x/time/rate` was dropped and not built upon: its limiter takes a `time.Time`, holds a mutex and floats, cannot go into debt beyond its burst, and has no usable zero value.
