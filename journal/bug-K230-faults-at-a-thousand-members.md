# K230: faults at 1,000 members under load

**Found by** the project's own runs on 100 machines. **Open.** [The runs](thousand-on-separate-machines.md#second-cluster) have the traces and the changes so far.

A change of relay takes `2n²` messages, and the polls of lagging members as many again. Neither is built on a collector yet. The simulator showed the cost of faulty relays at 301 members, 0.7 to 1.4 s each,
but has no flood of that size and no backfill.
