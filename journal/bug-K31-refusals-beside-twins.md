# K31: refusals beside members that run twice

**Found by** the project's own runs of the harness.

**Open.** [The entry for K27](bug-K27-refusals-on-overloaded-hosts.md) has the measurement: the processors are too few.

**Test.** `TestTwinsOnBusyHostsCauseNoRefusal`, which reports in its log.

**Measured** at 61 nodes on an otherwise idle machine with 32 cores, with `babad68` and `84cf6bb` in turn. All six runs of `twins` passed, without a refusal, so the refusals need a slower machine.
The p99 was 991, 675 and 685 ms, against 740, 317 and 315 at `84cf6bb`. That cost of the corrections was not traced.

**Traced** in the simulated test, which failed for 6 of 12 seeds. One cause is fixed, and 4 of 12 still fail.

- **Fixed.** A voter charged each restamp one `RelayTimeout` against a burst of four. That timeout fell from 1.4 s to under 0.3 s after a change of relay, so one earlier restamp exceeded the whole burst.
  The voters rejected the busiest sender's links, the retries exhausted its budget at the relay, and it waited for over a second while all others were served. The debt is now a count (`TestRestampBurstOutlastsAFallOfTheRelayTimeout`).
- **Open.** A term of a member that runs twice delivers almost nothing for 0.4 to 0.7 s, since the timeouts of busy hosts are that long.
- **Open.** Busy hosts take their links for slow, and shards then add `n²` messages to a block. Together with such a term, that exceeds the 2 s that a bulletin may wait.
