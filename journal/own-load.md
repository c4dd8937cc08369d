# One estimate of a member's own load

Problem: 61 nodes at 3,000 bulletins/s, pinned to 8 cores, refused 84% of the load. [overload.md](../docs/overload.md#busy-hosts) has the resulting rules.

A patched build counted each node's messages by kind in each second, and logged each block. Times are in ms. The machine is a virtual one with 32 cores of an AMD EPYC.
Other jobs shared it, and its speed varied by a factor of two between runs. So the counts say more than the latencies, and no figure is a repeated one unless stated.

## The loops

| Work that grew with delay | Evidence | Change |
| --- | --- | --- |
| Smaller blocks | Empty blocks took 60 to 300, so the limit fell to 30 to 90 KiB, where the load needs 300 | Only the time to the arrival counts, less the waits for processors. A busy relay counts only the measured links. |
| Missed stamps | A third of the blocks. Each of ten size classes had to learn the new delay from two misses of its own. | One list of samples, scaled by size. The margin is at least the wait for a processor. |
| Time rounds | 3 a second became 20 to 50, and took 24% of the processors | Small groups pace them as large ones do |
| Repeated polls | From none to 20,000 messages a second | They wait longer on a slow host |
| Checks for `/v1/time` | 25,000 of 42,000 messages a second, whatever the load | A busy host asks `f+5` peers of 61 first, and less often: 8,000 to 10,000 |
| Finishers | Up to 41 blocks a second, each as costly as the relay's | They wait for two cycles of busy hosts, and take turns at every size |
| Changes of relay | About one a second, with 5,000 messages and the blocks in flight | The limits derive from the member's own waits |
| Shards | The relay probed in each long cycle, and sent 3,600 shards meanwhile | A cycle that the host explains is not long |

## Results

| Case | Before | After |
| --- | --- | --- |
| 8 cores | 16% accepted | With the final rules, two runs: no refusal, no change of relay, p50 360 and 245, p99 563 and 466. Four runs on the way had no refusal and a p99 of 1,100 to 3,500, and one that got 5.6 cores refused 17%. |
| 10 cores | not run | p50 88, p99 232 |
| `four-cores` | not run | About 700/s, one change of relay, and a p99 of 98 two seconds after its end. The two busiest senders lost their time for 0.4 to 2 s. |
| `slow-disks` | not run | No refusal and no change, a p99 of 2,200, and 44 one second after its end |
| `medium-bandwidth` | not run | 2 changes of relay, no lapse of time, and about 400/s |
| `byzantine-mixed`, limit of 30 against 15, four runs in turn on a host that withheld 19 to 51 s of processor time from each pair | p99 441, 186, 142, 198 | 182, 111, 131, 113 |
| `relay-paused`, one run each there | A stall of 119 | 65 |
| `TestBacklogReplacesNoRunOfHonestRelays` | 10 changes | At most 2, for five seeds |
| `TestSlowDisksCauseNoRefusal` | Refusals | None, for twelve seeds |

## Wrong guesses

- **That larger blocks alone would help.** With 2 MiB and no other change, the group was worse than before: timers were 40 late in place of 12, which started the rounds and polls.
  With almost no deliveries, those filled all 8 cores. Small windows had hidden that.
- **That the window should follow the processors as it follows the disk.** Larger blocks lengthen those waits, so on 4 cores it held 20,000 bulletins, and 664 got 504.
- **That a limit in proportion to the wait suffices.** A cycle took 3 waits at 5 ms and 5 to 15 at 30, because blocks grow. So the factor grows too.
- **That the relay's own disk shows the voters'.** Its estimate fell to a third between two slow writes. The time from the arrival to the votes shows them directly.
- **That a probe less the longest wait shows links of 7 MB/s.** A shaper passed a third of it at once, and the waits hid the rest: 11 to 15 changes in 10 s.
  An idle host now subtracts an eighth of that wait, and the result counts three times. On fast links, 446 of 469 results were still 0.
- **That fewer probes behind a large block keep time at a drop in bandwidth.** The lapse stayed at 140.
- **That an opener that awaits all nonces keeps the busiest senders' time.** It did not, and was removed.

## Not built

- **Slower repayment of a relay's excess.** Honest cycles exceed the allowance by an estimated 3% of the time, and a stalling relay within the limit by no more.
- **An assumed slow link after failed terms.** Two faulty relays in a row would give a third cycles of 0.5 s.

## What remains

- On 8 cores the profile is flat: streams 10%, the harness 9%, sockets 13%, the store 8%, Go's scheduler 7%, signatures and payloads 6%. The load takes nearly all of the capacity, so a p99 of 300 needs cheaper bulletins.
- On 4 cores the busiest sender gets an eighth of a core for 640 requests a second. Their goroutines delay its timers by up to 2.5 s, so it needs backpressure before it reads a request.
- At 7 MB/s the tree carries hardly more bulletins than shards do at 1 MB/s. Shards should start at a higher rate.
- `twins` on a shared host had 2.5% refusals and 10 changes. The harness's proxies took 4 cores there, and no node can see that delay as its own. The simulated test fails for four of twelve seeds.
- The stalling relay of the runs of `byzantine-mixed` above began with stalls of 30, so the new limit replaced it at once. One that stays below 15 was not measured.
