# F269: a repair on a lastingly slower path stays refused

**Found by** a model-run tester, as a regression of F250's fix. **Fixed** if `f+1` other sources count, and **open** otherwise.

**How it showed.** One node of four was down. Another's source was 8 ms ahead for 20 s, and then correct on a path with a round trip of 30 ms. The group still refused 300 s later.
With the fix it resumed after 4.4 s. The same refusal follows if all four sources do so.

**Cause.** The wide samples overlap the old offset, so they show no step. Since F250 their width does not cover the offset. Other readings could not end the latch either,
because they overlap such a sample both with and without the offset.

**Fix.** Once the slower round trip is the usual one, `f+1` counted readings that overlap the source and are narrower than the offset end the latch. Every round needs one of their members,
so an unrepaired source is contradicted again when its samples become narrow. In F250's case no reading counts, so it stays refused.

**Tests.** `TestRepairOnSlowerPathCountsWithOtherReadings` failed before. `TestSlowerPathOfUnrepairedSourcesGivesNoWrongTime` checks the fix against two of four unrepaired sources.

**Cost.** None was measured.

**Open.** Without such readings a node has only its samples. A correct source with delays of 15 ms each way, and one that is 8 ms ahead with 7 ms for the request and 23 ms for the reply,
give the same samples. Counting the first therefore counts the second, a round ends its latch, and its narrow samples give wrong time once the path is fast again: that is F250.
`TestAllSourcesCountAfterRepairOnSlowerPath` is marked as expected to fail. There the line through the samples ends the refusal after 6 minutes, for a jump that lasted 90 s. A restart also ends it.

**Not tried.** A reading could be widened to cover both cases, with a latch that outlasts the rounds until a narrow sample decides.

**Since [holdover](holdover.md).** Closed.
