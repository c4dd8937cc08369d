# How long a lie lasts

## Problem

With four members and sources within ±10 ms, source 0 claimed an offset of 5.5 ms ± 10 µs for 2 s, and was repaired. Three seconds later source 1
told the same lie, and `/v1/time` missed true time. At no instant was more than one source faulty.

Three places intersected new evidence with all old evidence: a node's samples, its estimate of each peer, and its rounds. Each started anew only on a
contradiction. A correct ±10 ms sample does not contradict the lie, so the lie stayed until drift had widened it: 5.5 ms takes 27 s at 200 ppm. For the same
reason a source that widened its bound stayed narrow, and sources that had lied in different directions kept the group without time after their repair.

## Why the tests missed it

- The simulation made the first `f` members faulty for the whole run, and so did the harness. A kept lie is harmless while its member still counts.
- Every correct source had ±100 µs. A lie large enough to matter then contradicts the next correct sample, which discards it. The fault needs a correct source
  that is wider than the lie is far.
- The tests of repair used offsets of 5 ms to 24 hours against those sources: all contradictions.
- The assumption said "at most `f` are faulty" and not over which period, so no test had a period to check.

`TestFaultsMoveBetweenMembers` draws a new set of `f` members eight times, with lies in sources, readings or pongs, and correct sources of three widths.
30 of its 45 seeds fail on f8b9345.

## Options

The rule: every input of a served interval expires, at the latest `max_round_age` plus two polls after it was observed. The intersection of all rounds
remains, but only as the reference for suspect sources and a bad counter, where a kept lie can cause a refusal and not a wrong answer. A reference that
also expired would miss any counter whose excess drift stays within one round's width for 2 s.

Pongs expire too. That is not needed for a repaired source, but is for a member that lied in its pongs.

Simulated p99 width in ms at 61 members, one seed, 20 faulty (`go test ./internal/clock -run TwentyByzantine -v`). Each row adds to the one above.

| | None | Paused | Readings that cover everything | Openers that pick wide lies | Messages a node and second, no faults |
| --- | --- | --- | --- | --- | --- |
| f8b9345 | 1.44 | 1.59 | 1.58 | 1.70 | 44.5 |
| Everything expires, two ticks early | 1.65 | 1.87 | 1.88 | 2.29 | 46.8 |
| Expiry half a tick after the next tick | 1.64 | 1.85 | 1.89 | 2.26 | 46.8 |
| Slowest ping cycle 3.3 s, not 5 s | 1.30 | 1.70 | 1.68 | 2.07 | 56.1 |
| **Takeover when an omitted anchor is half expired** | 1.30 | 1.68 | 1.68 | 1.63 | 56.1 |

At four members without faults, p50 / p99 went from 0.50 / 0.68 ms to 0.55 / 0.71 ms in the second row: a reading now rests on two samples.

On real processes (`quorate-harness run --nodes 13 --rate 100 --duration 12s`, alternately, on a shared 32-core virtual machine with a load average of 20 to 39, so noisy),
the p99 width was 1.86, 1.85 and 1.79 ms on f8b9345, and 1.81, 1.73 and 1.85 ms after the change.

Two attempts at the last column failed. Counting an omitted member as a reason for the existing random probe gave 2.46 ms: the probe is too rare. One takeover
for each omission gave 1.9 to 2.3 ms over 12 seeds, because a faulty round that arrived just after the anchor became overdue cancelled it. The final rule gives 1.63 to
1.99 ms on those seeds, against 1.65 to 1.72 ms before, and about 470 signature checks a second against 340.

Those seeds also exposed an older fault. In 2 of 12, a member that 20 flooding openers excluded refused time for 0.8 s. It saw only its own rounds, took itself
for the leader and opened 1.5 rounds a second, while its peers granted it one. It now does not lead after an exclusion: 0 of 30 seeds.

## Resuming

My guess for the late resumption was the retry backoff. It was wrong: after silence or a jump, time resumed within 0.46 s at 4, 14 and 61 members on f8b9345 too.
There were two other causes.

1. Kept lies in different directions, as above. They now expire.
2. More than `f` lies of a few hundred microseconds move the reference. Their repair then looked like a common jump, and stayed suspect until a restart (3 of 100 seeds).
   Remembering the accepted step, and excusing its reversal, left 1 of 100: a lie can begin without a visible step. A step now latches only if it ends further from the reference
   than the sample is wide (at most 2 ms): 0 of 1,000. The price is that a common jump up to that much larger is absorbed by the drift allowance.

Such sources still wait for the drift allowance, and for ever on a counter exactly at its bound. Resuming at once would mean accepting sources that contradict
every earlier round, which is what a common jump looks like.

## Rate limits

ntpsec's default limit is one request a second on average. At four a second it answers `RATE` after 6 s. The old backoff ended with the first sample, and a sample
lived 0.5 s. One real node against ntpsec 1.2.2 with Debian's `restrict default` line, for 90 s, refused 1,010 of 1,674 time requests. It now refuses none, and got three `RATE`s.

| Option | Why not |
| --- | --- |
| A default interval above 1 s | It lengthens the repair bound and widens time for every source, also those without a limit. It does not help a configured 250 ms. |
| A `RATE` does not extend the current sample | ntpsec answers again only after 1.8 s, so nodes that start together would lose their samples together. |
| The period follows any limit | A source could then choose the repair bound. |
| Slow down after timeouts too | Time would resume late after every silent source. Neither stock server drops requests without first sending `RATE`. |

So a `RATE` sets the period to 2 s, and the bound for that member to 6 s. RFC 5905 says that `DENY` and `RSTR` end the association, and a repaired server must not need a restart.
The node stops polling, and starts a new association after 16 s, doubling.

## Suspend

`CLOCK_MONOTONIC_RAW` stops in a suspend. Only the timekeeper checked for one, so every other timeout on the counter could end late. The counter now adds the suspend,
and 2 s because the kernel may measure it in whole seconds. One number cannot be both an upper and a lower bound, so a minimum wait must also compare `CountSuspends`.
The tests replace the kernel's clocks; no host was suspended.
