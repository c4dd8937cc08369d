# F473: a silent third of a large group widens time, and publishes are refused

**Found by** a model-run measurement. With 50 of 151 members reachable and silent, `/v1/time` was 1.3 s wide at p99, and one run of three refused 91%. At 301 members it was 1.9 s.

**The guess was wrong.** It said that rounds wait for silent members, that trusted time is that wide, and that votes wait for it. The simulator does give 1.25 s in that way, by coincidence.
A trace of each round's phases, and of every honest node's width at each tick, showed four separate causes. All runs are single ones of 15 s, on 32 virtual cores of an AMD EPYC beside other jobs.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `/v1/time` is 1.3 or 1.9 s wide, and takes as long. Trusted time was at most 179 ms wide in that run. | A freeze check's sample of 56 peers has too few honest ones. It asked more only after 625 ms, two or three times, and its answer spans the replies. | The check asks more at three times the delay of the first two fifths of its replies, which faulty peers can only shorten. |
| Trusted time is 68 to 179 ms wide for 6 s, and up to 2 s in the simulator. | Pings began once the last narrow round had expired, and `f+1` pongs took 5 s. | They begin 5 s before that. Their rate triples until over `f` peers give narrow bounds that will last. |
| Rounds after an outage are 1.25 s wide. | Each failure lengthened the wait for stragglers, and silent members used all of it. | An opener waits for no member that has ignored its last request. A phase without `n-f` nonces lengthens no wait. |
| 93% are refused, with time 15 ms wide and no block for 10 s. | One timer that was 15 ms late during the handshakes made a host busy for a minute. 40% of the honest ones were, and a busy host blames no relay for 30 s after its start. So the silent relay stayed. | A host is busy from a mean delay of 42 ms at any size, as it was at 1,000 members. |

**The rule:** no timeout for a faulty member is part of an interval. A faulty opener can always make its round wide, so a node counts the narrow bounds that it has, and not who has answered.

| 151 members, 50 silent, 3,000/s | Trusted time at honest nodes, highest | `/v1/time`, p99 |
| --- | --- | --- |
| Before | 179 ms | 1,277 ms |
| After, two runs | 62 and 31 ms, mostly 5 | 26 and 65 ms |

| Simulator, 130 members, greatest width | Before | After |
| --- | --- | --- |
| `f` silent, or 300 ms late | 616 ms | Under 34 ms |
| `f` give nonces and nothing else, at times not even those | 1,253 ms | Under 34 ms |
| A faulty opener delays its paths by 1 s | 2,015 ms | Under 34 ms |

The three that were also run at 1,000 members (silent, late, and the opener) stay under 34 ms too, with 87 to 165 messages a node and second.

**The refusals** had further causes in the changes of relay, which F474's fixes removed. With those, all runs are below. They span several commits, and had 2 to 42 core-s of steal time unless stated.

| Case | Refused | Longest stall | `/v1/time` width, p99 | Latency, p99 |
| --- | --- | --- | --- | --- |
| 151, `silent`, ten runs with seven seeds | 0 | 199 to 817 ms | 34 to 92 ms | 318 to 1,354 ms |
| 301, `silent`, 500/s, three runs | 0 | 2,131 to 2,902 ms | 53 to 120 ms | 3,546 to 4,159 ms |
| 151, `withhold-votes` | 0 | 264 ms | 41 ms | 959 ms |
| 151, `mixed` | 0 | 903 ms | 82 ms | 2,328 ms |
| 151, `mixed`, earlier and with 64 core-s of steal time | **21%** | 1,446 ms | 165 ms | |

In that last run trusted time was 5 to 15 ms wide. Blocks arrived after 50 to 110 ms, and the votes then waited 300 to 700 ms for the round that the relay had predicted.

**Options that failed or were not taken.**

| Option | Why not |
| --- | --- |
| Only skip the silent members' nonces | A member that is late, or silent at times, widens the round as before. |
| Double the wait for nonces after each failure, from 5 ms | A failure takes a small group a quarter of a round's lifetime, so it would lose its time on the way. Not built. |
| Always ping in a large group | 35 messages a second at each of 301 idle nodes, against 8. |
| A burst of pings without earlier renewal | The burst's pongs expired together, and time was wide again for 2 s. Peers are now pinged again after half of `max_round_age`. |
| Skip silent members on slow links too | A nonce can be queued for longer than the interval of two attempts. One run of `TestGroupKeepsTimeAndDeliversAfterADropInBandwidth` never regained time. |
| Extend a check at the replies' pace on any host | On overloaded hosts that [multiplied the queries](freeze-queries-on-busy-hosts.md). |

**Cost.** With wide rounds, 22 messages a node and second in place of 20 at 130 members. No format or protocol changes. A host that needs over 70 ms for `n` signatures, or whose timers are that late, still stops its pings,
unless over `f/2` peers give it narrow bounds. Without that exception, one stall at most hosts gave all of them the rounds' width: 213 ms in the simulator. A single such host stayed narrow, since its peers ping it.

**Tests.** `TestSilentThirdOfALargeGroupDoesNotWidenTime`, `TestFaultyThirdDoesNotWidenTimeWhileNarrowRoundsExpire` and `TestHostsThatStallAtTimesKeepNarrowing` in `clock`,
`TestFaultyThirdDelaysNoCheckOfALargeGroupByATimeout` in `timekeeper`,
and the scenarios `medium-byzantine-silent.toml` and `large-byzantine-silent.toml`.
