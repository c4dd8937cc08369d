# F237: a change of the counters' rates imitates a repair

**Found by** a model-run simulation for F213. The code before that fix has it too. **Open,** and not shown on real processes, whose counters have one rate on one machine.

**How it shows.** All sources jump by 4 to 12 ms and stay there, while all counters' rates follow one sine. Within 10 minutes the group served wrong time in 20 of 60 runs with an amplitude of 20 ppm,
and in none of 120 with 1 or 5 ppm.

**Cause.** `updateFit` assumes a steady rate ([F49](bug-F49-repaired-source-stays-suspect.md)). It starts a new line whenever the last one misses the reference, so a changing rate eventually gives one that meets it.

**Options,** by reasoning only. A node sees the same as when the sources slew slowly. Requiring the line to have the rate that the checkpoints show would narrow it, but refuses a repair for good after any change of rate.

**Test.** `TestUnrepairedSourcesStaySuspectAfterRateChange` is expected to fail.
