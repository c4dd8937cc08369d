# F48: one slow member keeps the group without time after an outage

**Found by** an independent model-run check. Sources claimed ±70 ms and were silent for 5 s. One member was 250 ms away. Time never resumed.

**Cause.** After failures the opener waits 375 ms for stragglers' nonces. That wait is part of every reading's width, which then exceeded `max_reading_width`, which was another failure.

**Fix.** If a failed attempt has a valid reading that a shorter wait would have made narrow enough, the next attempt waits less, by a random amount. The limit
stays while attempts succeed, grows into the room that the readings leave, and ends with any failure.

**Options.** A fixed shorter wait fails for wider sources, and lets fast liars displace a distant honest member. A limit computed from the reported widths lets a liar
choose it. With the random limit, a liar that claims a wide reading spoils at most every second attempt.

**Test.** `TestWideSourcesResumeDespiteStraggler`, with sources of ±70 and ±220 ms, and a member that is silent or claims wide readings.

**Cost.** None while attempts succeed.
