# F207: a faulty relay kept the voters' engines busy with blocks of rejected opening entries

**Found by** a model-run tester, on unchanged honest processes.

**How it showed.** A faulty relay of 4 members had 63 opening links locked, and kept 3 blocks of 1,024 opening entries above them in flight.
Of 12,583 honest publishes, 706 got 429 and 271 got 503. p99 was 2.9 s.

**Cause.** That of [F206](bug-F206-entries-above-long-chains.md), at the voters: 584 µs an entry is 0.6 s a block. The current relay has no budget,
and a voter excuses the time by which its tick is late as its own pause, so it hardly blamed the relay.

**Fix.** That of F206. At 4.5 to 16 µs an entry, the chain checks of a full block take less than the tick of 20 ms.
Ending the excuse for time in the relay's blocks was not tried: it would also blame honest relays on busy hosts.

| Blocks in flight, one run each | Refusals | p99 |
| --- | --- | --- |
| 3 | 0 | 68 ms |
| 20 | 0 | 32 ms |
| 200 | 0 | 725 ms |

The faulty relay was replaced in each run.

**Test.** `TestEntryAboveLongChainCausesNoPassForEachLink` in `internal/broadcast/voter`.

**Cost.** See F206.

**Checked again** with a new script and 3 blocks in flight, one run each. Before the fix 142 of 507 publishes failed. After it none of 3,538 did, with a p99 of 53 ms.
