# K230: faults at 1,000 members under load

**Found by** the project's own runs on 100 machines. **Open.** [The runs](thousand-on-separate-machines.md#second-cluster) have the traces and the changes so far.

A change of relay takes `2n²` messages, and the polls of lagging members as many again. Neither is built on a collector yet. The simulator showed the cost of faulty relays at 301 members, 0.7 to 1.4 s each,
but has no flood of that size and no backfill.

## Why the returning members did not catch up

**Wrong guess.** The locks that a rejoin merges would be replaced faster than it fetches them. In the simulator, with 101 and 201 members under load, a tenth of them rejoined with their first query.
Its members share certificates in memory, and its replies have no limit in bytes, so it cannot show the cause.

**The queue of held links was at its limit.** The traced fetches grew from 1,007 to 9,098 bytes within 20 s and stayed there, which is 899 skipped senders. The merge by stamps needs the next link of every sender.
Those links come from many replies, each with its own copies of certificates of 85 kB, and alone exceed 12 MiB. From then on a reply of 1 MiB added one run for each sender.
The limit now grows by 96 KiB for each member above 128. `TestLargeGroupNeedsFewFetchesForEachSecondOfAnOutage` has the queue with modelled replies, at 1,000 members and 3,000 bulletins/s:

| Outage | Before: fetches, peak of the queue | After |
| --- | --- | --- |
| 20 s | Incomplete after 1,500, 70 MiB | 75, 40 MiB |
| 60 s | Incomplete after 1,500, 70 MiB | 282, 55 MiB |

**The returning members asked each other for locks.** A member requests only tips above heads that it has reached, and while it lags, those are the tips of other lagging members.
One that sent 1,000 requests in 5 s completed 5 fetches, against 25 at members that sent none. A member now requests no lock while over `f` answers have heads that it lacks.

**Still open.** Neither change has run on separate machines. A second of history takes about 4 fetches, one at a time, and the traced members completed 5 a second.
A stall of the queue takes the replies of `f+1` peers, which is a minute at that rate. After a long outage, the next links of quiet senders can be in so many blocks that they reach the new limit too.
The returning members also sent up to 4,000 backfill messages a second, of about 55 bytes. The trace does not have their kind.

**The marked test** assumes those 5 fetches a second, although replies with fewer certificates may be faster. The refusals after a change of relay have no test: 101 simulated members with slower processors
refuse from the same factor on, 9, with and without the relay's failure.
