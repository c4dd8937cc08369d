# Byzantine members

## Design

A liar could be a separate implementation, a switch in the product, or a layer between a real node and its
transport. The layer won: it needs no product code, and its member keeps connecting, rejoining and voting, so it stays a
plausible relay. It cannot change what the node's own engine believes. Senders therefore add conflicting entries
beside the engine's, and take them through both phases with a small relay of their own (`stream.go`).

A layer can silently stop lying when the protocol changes. When certificates began to travel inside blocks, `two-stamps`
no longer saw them; its scenario failed only because it expects status to name `f` equivocators. Behaviors without a
visible effect have no such guard.

Two seeded defects needed thought:

- **A vote before the sync** survives an ordinary power loss, because every start merges the peers' locks. It takes three
  of four disks that stall (`stall_sync`), lose power, and form a quorum without the node that delivered.
- **No widening** is hidden by `max_round_age`: 2 s at 200 ppm is 0.4 ms, less than the interval's radius. The defect also
  removes the expiry, and the pause is 15 s.

## Findings

All figures are single runs on a 32-core machine shared with other work, at a load average of 30 to 150. With 61 nodes the
rate was 1,000/s and a run lasted 8 to 12 s. They show collapse or its absence, not the product's speed. No run without a
seeded defect violated promises 1 to 4.

| Finding | Cause | Fix | Before | After |
| --- | --- | --- | --- | --- |
| A node resumed into a partition and called its stream live (promise 5). | The transport forgives silence after its own pause. | `live` needs trusted time. | 2 such progress lines | none |
| `censor` is never replaced. | `f` victims are one request short, and each built its own blocks. | They share a side relay, first the lowest rank. | Simulator, 16 nodes: 829 blocks, 20% by that rank | 640 blocks, over 75% |
| Changes of term cost seconds. | Each loses a few ready entries. Their repetition waited for half a timeout, which the changes raise to 2 s. | The first repetition ignores that growth. | `churn-relays`: p99 1,144 ms | 101 ms |
| `two-stamps` collapsed 61 nodes. | Variant certificates used the victims' whole side budget, and 20 standing requests let any slow sender change the term. | Proven equivocators get a twentieth of a core, no relay role and no say in terms. | p50 1,016 ms, 811 refusals | 75 ms, 7 |
| Stuck ready entries filled every block. | The relay accepts them, so it took each repetition. The faster repetition above made this worse. | Repetitions back off, and a relay limits them. | 60,000 rejections/s | 4,200/s |
| `flood-forwarders` refused honest senders. | A forwarded block waited for its relay's budget on the *forwarder's* connection. Found by reading, then reproduced. | It is dropped instead. | 16 nodes: 156 refusals | none |
| The soak refused 28 bulletins. | A node became the relay while it caught up, and accepted nothing for 2 s. | Such a relay resigns. | | `TestRelayThatIsBehindResigns` |

Wrong guess: that the faster repetition would also cure `two-stamps`. Its p50 went from 620 to 535 ms, with more refusals. A profile
then showed 44% of the time in signature checks and 12% in decoding supplied links.

Starting at the lowest rank is not proven by measurement: `censor` at 61 nodes had a p99 of 2.5 s without it, and of 1.4 s with it, on a saturated machine.

## Runs

| Size | Result |
| --- | --- |
| 4 or 7 nodes | Every behavior passes (`TestByzantineScenariosPass`, also on two cores). |
| 16 nodes, 300/s (`flood-forwarders`: 200/s) | Every behavior passes. The highest RSS is 147 MiB, under `malformed`. |
| 16 nodes, 200/s, ten-minute soak | Memory and pending data level off, and RSS is at most 121 MiB. Both runs had refusals: 324 from the time when the load average reached 700, and the 28 above. It was not run again after that fix. |
| 61 nodes, 20 faulty | Every behavior ran for 8 s with `--behavior`, so without the files' limits, and RSS was at most 172 MiB. At a load average above 100, `equivocate`, `two-stamps`, `censor` and `replay` gave 143 to 1,632 refusals. On later commits, at 40 to 105, those four gave none, which does not separate the code from the load. `flood-forwarders` gave 6. The full scenario files and the soak were not run at this size. |

The full scenario files later ran at 61 nodes and 3,000/s, and the soak on separate machines: see `docs/performance.md`.

## Open

- **Liars without a proof** (`flood`, `replay`) share the side budget equally with an honest side relay, which then gets 1/21 of it.
- **`f` standing requests** (`churn-relays`) still let one honest request replace a good relay.
- **A stall below the timeout** is judged by the count of slow samples, not their length, so `stalling-relay` can stay.
- **A faulty sender at its full valid rate** has no behavior. Its bulletins are delivered, so only `sender_bytes_per_second` bounds it.

## The fault scenarios at 61 nodes

Eighteen scenarios without Byzantine members ran once each at 61 nodes and 3,000 bulletins/s, on `9af9b7b`. Two failed.

| Scenario | Failure | Cause | Fix |
| --- | --- | --- | --- |
| `failed-sync` | After the power loss, 19 of 20 nodes lacked their archive from the failed sync on, and answered 503 for confirmed records until they had fetched them. | The fault injector kept unsynced writes for each handle. The recovery had closed the archive, rewritten it and synced it through a new handle, and the power loss then undid the old handle's writes by truncating the file. A real `fsync` covers the file. | A sync covers all handles of a file (`TestSyncCoversTheWritesOfAClosedHandle`). |
| `failed-sync`, twice after that fix, on a busy machine | 89 and 1,181 publishes failed at nodes whose sync had just failed. | The harness saw a node still ready before its next sync, and counted it as recovered. | It looks only after 1 s. A recovery takes 3 s or more, so no failure goes uncounted. |
| `disks` of the harness's tests, once on two cores | The run failed. One node had logged a damaged archive at the moment of the power loss. | By that log, the process read reverted bytes between the injected power cut and its end. | Reads block once the power is cut. |
| `corrupt-archive` | One publish got 503. | Its id lookup met the damaged index, which was rebuilt 160 ms later. | A lookup waits up to 2 s for the repair. |

## Three passes on a contended host

Each 61-node scenario ran once in each of three fresh 32-core virtual machines (AMD EPYC, family 25), in groups of four to six runs. The share of processor time
that the host withheld is known only for a group: 1 to 8% in the first pass, 0 to 6% in the second, and 1 to 41% in the third. Cells are the p99 in ms, and failing runs are bold.
The further runs are of `47ab5e1` with under 3% withheld, except the first three of `backdate`, which were part of the third pass.
They were added to tell a regression from the host's effect, and replace no run.

| Scenario | `49e8692` | `25b9450` | `214bcc4` | Further runs |
| --- | --- | --- | --- | --- |
| `backdate` | 542 | **infinite** | lost | 164, 231, 192, 138 |
| `censor` | 221 | 165 | **infinite** | 148 |
| `churn-relays` | 210 | 87 | 108 | |
| `crafted-signatures` | 124 | 81 | 399 | |
| `delay-forwards` | 222 | 81 | 115 | |
| `drop-forwards` | 130 | 80 | 128 | |
| `equivocate` | 142 | 173 | lost | 107 |
| `extreme-times` | 247 | 105 | 100 | |
| `false-catch-up` | 146 | 89 | 110 | |
| `false-rejoin` | 126 | 86 | 456 | |
| `flood` | 625 | 141 | **infinite** | 104 |
| `flood-forwarders` | 187 | 109 | 119 | |
| `flood-relays` | 162 | 110 | 114 | |
| `invalid-votes` | 130 | 94 | 94 | |
| `malformed` | 199 | 89 | 110 | |
| `mixed` | 368 | 226 | 819 | 273, 216, 399 |
| `partial-relay` | 198 | 192 | 156 | |
| `pick-readings` | 129 | 108 | 98 | |
| `reject-all` | 457 | 103 | **infinite** | 86 |
| `replay` | 741 | 219 | 532 | |
| `restore` | 198 | 93 | 105 | |
| `silent` | 67 | 58 | 136 | |
| `slow-relay` | 264 | 195 | **infinite** | 212 |
| `stalling-relay` | 266 | 165 | 175 | |
| `two-stamps` | 689 | 357 | **infinite** | 238 |
| `withhold-certificates` | 221 | 175 | **1,760** | 242 |
| `withhold-votes` | 125 | 90 | 456 | |

| Failing run | Withheld in its group | Of 89,554 bulletins | Rules besides `availability` and `max_p99` |
| --- | --- | --- | --- |
| `backdate` | 6% | 2,389 got 429, from second 2 | |
| `flood` | 41% | Some got 429; only the end of the report was kept | Unknown |
| `reject-all` | 41% | 38,270 got 429, from second 16 | `verdict`: a correct source was called unavailable, 4 times |
| `two-stamps` | 41% | 50,825 got 429, and 3,946 got 503 `time_unavailable` | `verdict`, 17 times; the examples shown were the same |
| `censor` | 10% | 12,699 got 429, from second 2 | |
| `withhold-certificates` | 10% | 427 got 429, at second 17 | |
| `slow-relay` | 5% | 1,256 got 429, at second 13 | |

The two lost reports were cut off by a limit on the collected output. They were in the group with 41%, so they probably failed too.
**Open:** the host is the probable cause, but no run was traced. One `backdate` run passed with about a quarter withheld, so the last two failures
may need a stall of seconds, of the processors or the disk, and not only a slower machine.

## The fault scenarios at `3f03e55`

Single runs at 61 nodes and 3,000 bulletins/s, on a machine whose host withheld up to a third of its processor time. Every failure broke `availability` alone.

| Scenarios | Result |
| --- | --- |
| `pause`, `lose-quorum`, `failed-sync`, `full-disk`, `power-loss`, `mixed`, `wipe`, `restore`, the three `corrupt-*`, `slow-catch-up`, `too-many-bad-sources`, `bad-counter`, `asymmetric-delay`, `rollover-restart`, `leap-second` | Pass |
| `kill-all`, `split`, `partition` | Failed with 301, 18 and 58,029 requests, in two of them beginning before the first fault. Each then passed in turn with `1002d6a`, with 6 to 15% withheld. |
| `low-bandwidth` | Failed with 247 requests, mostly 504. It passed six of six runs on a quiet machine. |
| `twins` | **Fails on a quiet machine too**, with 185 × 429 about 6 s after the twins start, and 2,969 with 14% withheld. `1002d6a` had 2,361. The cause is unknown: a traced run was overloaded before its twins started, and refused 91%. |
| `stalled-subscriber` | One run was stopped 35 s into its catch-up. The next failed with 2,679 × 429, with 32% withheld. |

`false-leap`, `kiss-of-death`, `ntp-era` and `long-absence` were not repeated at this size.
