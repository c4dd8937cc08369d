# K345: three scenarios failed `availability`

**Found by** a sweep of all scenarios on a busy host. They were not repeated then.

**Cause.** The host had no idle processor. No fault of the product was found, and nothing was changed. All runs shared 32 cores with other work, and had their data in memory.

| Scenario | Runs | Result |
| --- | --- | --- |
| `late-wipe`, 4 nodes | 1, with 15 to 96% of the host idle | Passes. The p99 is 47 ms, and 104 ms in the second of the wipe. |
| | 5, on a saturated host | 429 from before the wipe on. The harness itself lagged by 1.5 to 27 s. |
| The same events at 2,000/s, with `catch_up_limit = 10000` | 3 | Pass, with a p99 of 47 to 62 ms. |
| `retention-crash-and-wipe`, 13 nodes | 3 | Two pass. One refused for 9 s from the change of the roster on, with about 600 runnable threads on the host. A run of only that change passes. |
| `long-absence`, 13 nodes | 3 | One has no refusal, and catches up in 115 s, against a limit of 100. The others refuse during peaks of other load, and need 60 and 118 s. |

**A wrong guess.** Two runs of `late-wipe` began to refuse again within 4 s of the wipe, which pointed to the start from a checkpoint. Both met a peak of other load: in the one that was sampled, 2 to 5% of the host was idle.

**Not shown.** `long-absence` has not passed as a whole at 13 nodes. In the saturated runs of `late-wipe`, up to 83,000 requests got no response, and that was not traced.
The harness keeps only 256 idle connections to a node, so with 8,192 requests in flight it may run out of ports.
