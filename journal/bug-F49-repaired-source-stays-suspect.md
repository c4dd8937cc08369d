# F49: a repaired source stays suspect, and the group refuses until a restart

**Found by** an independent model-run check. Sources stepped by 4 ms, and were repaired during an outage of 25 s, by a slew of 150 ppm, or by a wider error bound.

**Cause.** The latch ended only with a visible step or a new round. Below the drift allowance there is no visible step, and with `f+1` sources out there is no round.

**Fix.** Three more kinds of evidence count.

| Evidence | Covers | Effect |
| --- | --- | --- |
| `f+1` counted readings of a failed round overlap the source, and would not if it still had its offset | Enough sources never jumped | Ends the latch |
| The source's error bound has grown by the offset | A wider bound | Counts while true |
| The line through its recent samples, extended back, meets the reference at the jump and misses the jumped source | Slews and outages, also of all sources | Counts while true |

Under the drift bound alone, a slow repair and a counter that changes its rate are the same observation. The third row therefore assumes a steady rate, and does not
end the latch: to accept an unrepaired jump, the counters of enough hosts must imitate a repair at the same time.

**Options.** Ending the latch once the source overlaps the reference accepts every small common jump after 5 s a millisecond. Comparing with the counter's nominal
rate does so on any counter that drifts the same way. A rate measured before the jump is too coarse on a node that has run for seconds.

**A sibling.** Any step within the widened reference ended the latch, also one further away. It must now lead back.

**Tests.** `TestSourceCountsAfterInvisibleRepair`, `TestOtherReadingsShowInvisibleRepair` and `TestUnrepairedSourcesStaySuspect`.

**Cost and limit.** Near the end of a slew a source counts while it is off by less than a reading's width (K2). If fewer than `f+1` sources never jumped, the repair was
invisible, and the counters have also changed their rate since, a restart is still needed.

**The remainder cannot be fixed.** `TestAllSourcesCountAfterRepairDuringRateChange` runs it, and requires service after a reset. A node observes only the difference between its source and its counter.

| Run | Sources during an outage of 60 s | Counters | Change of the difference |
| --- | --- | --- | --- |
| That test | Repaired, by -4 ms | 200 ppm slow for 30 s, then as fast | -4 ms |
| `TestUnrepairedSourcesThatImitateARepairStaySuspect` | Still 4 ms ahead | Slow for 20 s, then fast | -4 ms |

The counters stay within their bound in both, and have equal rates ever after. So every node has the same inputs in both runs, for ever, and whatever serves in the first serves wrong time in the second,
after a fault that it had detected. The promise of a correct interval comes first. An operator knows which run it is, and ends the refusal with a restart.

**An attempt to refute this.** The [two runs](holdover.md) give equal inputs, since nodes observe only counters and sources. The hull would be correct in both, so the limit is not one of knowledge alone:
it follows from the promise to refuse while more than `f` sources have jumped. Both runs exceed the fault bound. It is now an assumption, and a reset ends the refusal within 2 s.
