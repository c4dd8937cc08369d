# F285: a refused common drift is believed again

**Found by** a model-run tester, as a regression of F268's fix. **Fixed.**

**How it showed.** Four sources with bounds of 25 ms drifted by 500 ppm without end. The group refused from 254 s on. At 298 s three nodes served time 123 to 131 ms ahead, and stamped a bulletin with it.

**Cause.** A node that had dropped its reference reported a bad counter for a fixed time, at most 128 s. The drift needed longer to contradict it again. Fewer than `n-f` members then seemed contradicted,
and the others dropped their references too.

**Fix.** The report has no timer. It ends when two samples prove that the source no longer leaves the counter faster than the drift bound, which no lasting drift allows.
Removing only the cap was rejected by reasoning: a drift that slows down outlasts any multiple of the first duration.

**A sibling.** A drift that stopped after it had contradicted all members let the reports end as well. They now continue while a failed round shows that every reachable member is contradicted,
and a reading with such a report ends no other member's latch. No test needs that last rule.

**Tests.** `TestLastingCommonDriftStaysRefused` and `TestCommonDriftThatStopsAfterLastContradictionStaysRefused` failed before, the second for 3 of its 8 seeds.

**Cost.** The verdict `bad_counter` lasts about 5 s for each millisecond of the source's width, and longer the nearer the repaired counter is to its bound.
If the counters of all reachable members fail in turn, each before the first report ends, F268's refusal lasts until a restart or another member's return.
